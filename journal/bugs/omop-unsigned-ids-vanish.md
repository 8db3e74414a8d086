# Unsigned 64-bit ids lost half the patients

A tester of 0.5.0 found it (`omop_unsigned_ids_vanish`). Hashed ids of 2^63 or more became blanks.

**Cause.** A bare `try_cast` for any type but text. It also rounded `1.5` and `1.23457E+11` to whole numbers.

**Fix.** `cells.as_ids` keeps an unsigned id's bits, and raises for a fraction, an overflow or lost digits.

**Test.** `test_unsigned_ids_lose_no_patient` and `test_no_value_becomes_a_blank_or_another_value` in `tests/data/omop/test_every_form.py`.
