# "kidney, narrow" was a study of heart failure

The case `variant_overwrites_outcome_concepts`.

- **Found by.** The list of known bugs.
- **How it showed.** A variant's concept set replaced the one that another outcome had defined. Outcomes with one name and different concepts also shared a plot.
- **Cause.** Only derived columns and the time counted as an outcome's definition.
- **Fix.** Its concept sets count too, both for skipping a variant and for parting the plots.
- **Test.** `tests/study/test_changes.py`: `test_a_variant_does_not_overwrite_another_outcomes_concepts`.
