# The form reordered variants, and could split one in two

A lead, with no script.

- **Found by.** A tester.
- **How it showed.** A variant with a key that has no field came first. Renaming it made two, and removing it left half.
- **Cause.** Such keys were kept apart from it, under its name, in the study's box of other keys.
- **Fix.** Each entry of a table has its own box.
- **Test.** `tests/console/test_form.py`: `test_a_variants_other_keys_stay_with_it_and_in_its_place`.
