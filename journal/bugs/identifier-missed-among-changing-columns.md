# An identifier was missed where a patient's rows differed in most columns

It is W51 in the list of known bugs.

**Cause.** It had to fix a third of the study's own columns.

**Fix.** It is also asked about if it fixes sex and nearly fixes age, whether or not the study uses them. They are known by their names, so a table without such names is still missed.

**Test.** `test_an_identifier_is_found_though_most_columns_change_between_visits` in `tests/site/tables/test_identifiers.py`.
