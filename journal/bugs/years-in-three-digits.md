# `predict` gave a study's years as 2.02e+03 to 2.02e+03

Found by a model tester of the clients and connectors. Script: `predict_this_year_null`.

- **How it showed.** A patient of 2027 got no effect from a study of 2019 to 2022, with that range as the cause.
- **Cause.** Ranges were rounded to three digits.
- **Fix.** A thousand or more is written whole.
- **Test.** `test_the_range_of_years_that_a_study_saw_is_given_in_years`.
- **Cost.** None.
- **The script still fails,** since it also wants an effect. A number far outside the study's range gets none, as the manual says, and nothing marks a number as a year.
