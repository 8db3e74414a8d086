# `predict` refused the study's own levels, and columns that it does not use

Found by a model tester of the clients and connectors. Script: `predict_refuses_own_levels`.

- **How it showed.** '<65' and '>=80' were taken for spoilt numbers. An unused date of birth, a `category` column or a
  blank `patient_id` failed too.
- **Cause.** Every column was read, with no regard to the study.
- **Fix.** Only the columns behind the modifiers and subgroups are used, and those that were text in the study stay
  text.
- **Test.** `tests/client/test_profiles.py`
- **Cost.** None.
