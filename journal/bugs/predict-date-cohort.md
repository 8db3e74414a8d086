# `predict` failed if a date was a modifier and in the cohort

Found by a model tester of the study language and clients. Script: `predict_date_cohort`.

- **How it showed.** "Column 'admitted' holds numbers, but is compared with text."
- **Cause.** The profiles' dates were read without their kind.
- **Fix.** They are read as conditions need them. A time of day in a data frame, which raised AttributeError, works too.
- **Test.** `tests/client/test_profiles.py`
- **Cost.** None.
