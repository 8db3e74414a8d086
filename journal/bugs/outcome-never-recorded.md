# Nothing allowed for patients whose outcome is never recorded

Found by a model tester of the estimates. Script: `outcome_never_recorded`.

**How it showed.** A questionnaire that nobody with dementia gets gave -0.052 (-0.073 to -0.032) for +0.025, with no warning.

**Cause.** The search for closed arms counted patients, and not their recorded outcomes. The chance of being recorded was floored, so the models' guess passed as data.

**Fix.** `site/score/unobserved.py` runs that search within each arm, on recorded against missing, along each covariate and along the fitted chance. Such patients get
Manski's bound, and the check `unobserved_outcomes` names the covariate. They are counted apart from closed arms, whose warning advises the overlap population, which would not help here.

**Test.** `tests/scoring/test_unrecorded_outcomes.py`: a flag, one arm, a number's end, and two flags together.

**Cost.** The script's interval is ±0.41.
