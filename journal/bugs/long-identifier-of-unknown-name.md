# An identifier with very many values was never asked about

It is W25 in the list of known bugs. One patient's rows counted as different patients.

**Cause.** Text with over 32,767 values was set aside before it could be examined.

**Fix.** If its values are short and rows repeat them, the snapshot keeps their hashes, at 8 bytes a row. Only the check for repeated patients reads them.

**Test.** `test_an_identifier_of_unknown_name_is_asked_about`, no longer an expected failure, in `tests/site/tables/test_identifiers.py`.
