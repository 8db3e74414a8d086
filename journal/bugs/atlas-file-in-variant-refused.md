# An ATLAS file was refused in an outcome or a variant

The case `atlas_file_in_variant_refused`.

- **Found by.** A tester.
- **How it showed.** "Expected `object | array`, got `str`".
- **Cause.** Only the main study's sets were read from files.
- **Fix.** Every section's are, and a file replaces the whole set.
- **Test.** `tests/study/test_changes.py`: `test_a_concept_set_is_changed_by_key_or_defined_anew`.
