# The console did not name a study's concepts

P38.

- **Found by.** The list of known bugs.
- **How it showed.** "Concept 2000000001", and "No site offers a column yet".
- **Cause.** The form knew only the names that a search had found.
- **Fix.** It looks up those of the arms and the outcome when it opens. Other sets still show ids. The page of columns says what OMOP tables offer.
- **Test.** `tests/console/test_editing.py`: `test_another_comparator_goes_by_its_own_name`.
