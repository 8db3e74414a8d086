# A result carried another drug's name

W58.

- **Found by.** The list of known bugs.
- **How it showed.** Carlozide's result read "Alfazide versus Bravozide".
- **Cause.** The form never compared a label with what it names.
- **Fix.** At each press, `console/form/naming.py` applies the rule of a series, clears what is outdated and says so. An inherited title that names the old drug goes too. A set whose ids are retyped is questioned once.
- **Test.** `tests/console/test_editing.py`, in a browser: `test_another_comparator_goes_by_its_own_name`, `test_a_set_whose_ids_are_retyped_is_questioned_once`.
