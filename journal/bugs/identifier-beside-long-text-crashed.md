# An identifier beside text of many values crashed the site

The full tests found it, before any release had it.

**Cause.** The identifier's hashes were counted after their file had been renamed.

**Fix.** The candidate follows its file.

**Test.** `test_text_of_very_many_values_may_stand_beside_the_identifier` in `tests/site/tables/test_identifiers.py`.
