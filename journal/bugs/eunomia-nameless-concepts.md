# The balance figure had lines with no name

The case `eunomia_nameless_concepts`.

- **Found by.** The list of known bugs.
- **How it showed.** Lines read ", days -365 to -1".
- **Cause.** A trimmed vocabulary has ancestors that it does not name.
- **Fix.** Such a concept goes by its id.
- **Test.** `tests/console/test_true_sentences.py`: `test_a_concept_with_no_name_goes_by_its_id`.
