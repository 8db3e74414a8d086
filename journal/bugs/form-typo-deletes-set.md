# A typo deleted a concept set

L8.

- **Found by.** The list of known bugs.
- **How it showed.** The corrected criterion was refused.
- **Cause.** A set that nothing named was deleted at each press, before the check.
- **Fix.** The form deletes none. One that has lost its role is left out of the study, and only if that is sound.
- **Test.** `tests/console/test_editing.py`, in a browser: `test_a_mistyped_name_loses_no_concept_set`.
