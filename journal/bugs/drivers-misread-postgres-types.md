# ADBC and ODBC misread PostgreSQL's types

A review of 0.7.0's libraries found seven faults of one cause.

| Script | What showed |
|---|---|
| `adbc_reads_money_as_cents` | -19,730 for -200 |
| `odbc_halves_the_digits_of_doubles` | Neighbouring codes merged: -0.10 for -0.20 |
| `odbc_reads_nan_as_zero` | -160 for -200 |
| `odbc_reads_infinity_as_today` | Half of the cohort went |
| `adbc_reads_infinity_as_the_year_1` | The hospital was blamed for a filler |
| `adbc_reads_numeric_as_text` | No `numeric` measurement could be used |
| `odbc_column_of_bytes_stops_the_table` | One `bytea` column stopped the table |

**Cause.** Only the `postgres` setting had the server cast each type. The other two took what the driver gave.

**Fix.** [One reader](../database-reader.md) asks which engine it has reached, and has one table of PostgreSQL's types for every driver, flat or OMOP. For an unknown engine, ODBC's lossy types are fetched wider or as text.

**Test.** `test_postgres_gives_what_was_meant` and `test_an_unknown_engine_s_column_is_exact_or_refused` in `tests/data/sources/test_every_route.py`.
