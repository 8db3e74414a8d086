# A declared numeric identifier was refused

A tester of 0.5.0 found it (`postgres_numeric_identifier_refused`). A `numeric(19)` column had "lost its last digits".

**Cause.** It was cast to a double, since `_holds_codes` did not know `identifier`.

**Fix.** It does.

**Test.** `test_a_declared_numeric_identifier_keeps_its_digits` in `tests/data/sources/test_postgres.py`.
