# The flow chart gave the wrong cause of exclusion

The case `eunomia_wrong_cause_of_exclusion`.

- **Found by.** The list of known bugs.
- **How it showed.** 64 who started after their observation ended had "too little prior observation".
- **Cause.** One flag serves several rules, and its label named one.
- **Fix.** The label covers them all. A flag for each would change every study's cohort, and split small counts further.
- **Test.** `tests/console/test_true_sentences.py`: `test_an_exclusion_names_every_rule_behind_it`.
