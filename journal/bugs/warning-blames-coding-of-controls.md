# A warning blamed the coding of sound negative controls

One of the untrue sentences.

- **Found by.** The list of known bugs.
- **How it showed.** "Check how they are coded", of controls that most patients had before day 0.
- **Cause.** The remedy was written for flat tables.
- **Fix.** For OMOP tables it gives both causes, since the totals cannot tell them apart, and names `outcome_washout_days`.
- **Test.** `tests/console/test_true_sentences.py`: `test_an_empty_control_in_omop_tables_points_to_the_outcome_washout`.
