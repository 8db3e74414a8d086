# A composite outcome had the name of its first part

The case `form_composite_misnamed`.

- **Found by.** The list of known bugs.
- **How it showed.** Heart failure or death was reported as "the risk of heart failure".
- **Cause.** The widened set kept its name.
- **Fix.** The new set is named for all its parts, or ends in "or others" if that is too long.
- **Test.** `tests/console/test_editing.py`, in a browser: `test_a_widened_set_is_named_for_all_of_it_and_changes_no_criterion`.
  `test_chosen_concepts_make_sets_and_a_replaced_one_goes` had pinned the old name, and now expects the new one.
