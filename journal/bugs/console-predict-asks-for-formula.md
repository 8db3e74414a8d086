# The console asked for a formula as if it were a column

A lead, with no script.

- **Found by.** A tester.
- **How it showed.** For a subgroup with arithmetic, the page for a kind of patient had a box for the formula, and none for its columns.
- **Cause.** A formula that is written in place counts as a column that the study names.
- **Fix.** The page asks for the columns behind it.
- **Test.** `tests/console/test_acting.py`, in a browser: `test_a_kind_of_patient_is_asked_for_the_columns_behind_a_subgroups_arithmetic`.
