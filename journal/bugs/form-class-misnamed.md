# A class of drugs had the name of one drug

W59.

- **Found by.** The list of known bugs.
- **How it showed.** Carlozide was in the comparator, and nowhere on the page.
- **Cause.** The widened set kept its name and its label.
- **Fix.** It gets a new name, and the label is cleared.
- **Test.** `tests/console/test_editing.py`, in a browser: `test_a_widened_set_is_named_for_all_of_it_and_changes_no_criterion`.
