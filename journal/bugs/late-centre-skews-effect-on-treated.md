# A late site was scored with limits, bounds and models that were made for other patients

**Found by** testers. The first two scripts are on the list of known bugs.

| Script | How it showed | Truth | Now |
|---|---|--:|---|
| `late_centre_skews_effect_on_treated` | 2.02 (1.97 to 2.06) | 2.20 | 2.18 (2.13 to 2.24) |
| `late_omop_sites_stay_confounded` | Version 2: -0.0051 (-0.0081 to -0.0023) | -0.0120 | -0.0122 (-0.0155 to -0.0088) |
| `late_version_confounds_secondary_outcome` | Version 2: a risk ratio of 1.31 (1.24 to 1.40) | 1 | 1.02 (0.97 to 1.07) |
| `late_site_outcomes_cut_to_others_bounds` | The site's own effect was 1.72 (1.28 to 2.15) | -2.61 | -2.33 (-3.64 to -1.03) |
| `late_long_follow_up_skews_risks` | Risks up to 9 standard errors low | | Within 0.9 |
| `late_site_taken_for_other_units` | The site dropped out of Table 1 and of a subgroup | 78.1 kg | 78.1 kg |

**Cause.** The Score request fixes the models, each arm's limit on weights, the outcomes' bounds, the course of follow-up and the covariates' usual values. All came from the sites that were up.
Only a count of patients decided whether to plan again, and a study that had published never did.

**Fix.** `combining/totals/misfit.py` compares the plan with what Score counted. No version is made from a plan that does not suit, and the study is planned again, even if it has published.
[The decision](../plans-that-suit.md) has the options and the cost.

**Test.** `tests/combining/test_misfits.py`, `tests/coordinator/scheduling/test_misfits.py`, and the simulator's scenario `revised`.
