# `predict` gave effects for patients whom the cohort excluded

Found by a model tester of the study language and clients. Script: `predict_excluded_by_named_cohort`.

- **How it showed.** -0.10 for age 67, where ages 60 to 74 were barred.
- **Cause.** Only the top level of the cohort's own text was read.
- **Fix.** Named conditions are written out, brackets are opened, and formulas of the modifiers count.
- **Test.** `tests/client/test_profiles.py`
- **Cost.** None.
