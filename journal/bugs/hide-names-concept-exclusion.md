# Hiding names crashed on a concept set

The case `hide_names_concept_exclusion`.

- **Found by.** The list of known bugs.
- **How it showed.** A `TypeError` from `report --hide-names`.
- **Cause.** Any field called `exclude` was taken for a list of sites.
- **Fix.** What a field holds is looked up by its type and name together. Any other is searched as text.
- **Test.** `tests/console/test_editing.py`: `test_names_are_hidden_in_a_study_whose_concept_set_excludes_something`.
