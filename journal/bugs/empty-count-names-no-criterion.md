# A count did not name the criterion that emptied the cohort

P36.

- **Found by.** The list of known bugs.
- **How it showed.** With `age > 200` among many criteria, every site said only that it had no eligible patients.
- **Cause.** A site refuses a cohort that is too small before it counts by criterion.
- **Fix.** In a dry run, the refusal names the criterion that takes the cohort from many patients (23 to 33, or more) to a few (1 to 11, or fewer). It is one noisy decision on the smaller of the two margins, and a refusal is already charged for two. It stays free unless one patient could change the sentence.
  Two designs were rejected on paper. A threshold for each criterion would be up to 32 decisions for the price of one. One threshold for the first count to fall under it would compare two counts exactly. The price is that no criterion is named where a cohort dwindles through 12 to 22 patients.
- **Test.** `tests/console/test_acting.py`: `test_a_count_names_the_criterion_that_emptied_the_cohort`. `tests/combining/test_attrition.py`: `test_one_patient_hardly_changes_which_criterion_is_named`.
