# Widening the outcome widened a criterion

The case `form_composite_changes_cohort`.

- **Found by.** The list of known bugs.
- **How it showed.** A required history of heart failure became one of heart or kidney failure.
- **Cause.** Two fields shared a set, and "Add to the set" edited it in place.
- **Fix.** Choosing a concept never edits a set. It makes a new one for that field.
- **Test.** `tests/console/test_editing.py`, in a browser: `test_a_widened_set_is_named_for_all_of_it_and_changes_no_criterion`.
