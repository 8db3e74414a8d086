# A half loaded `person` passed in PostgreSQL

**Found by** a tester (`postgres_half_loaded_person_passes`). It is in 0.5.0 too. It gave 0.016 on 9,995 rows, for -0.094 on 20,002.

**Cause.** Each table was measured as a share of the people now in `person`, and `person` against nothing.

**Fix.** The number of people is compared with the last whole version's, by the same rule. That also finds a reload of all tables by batches of people, which measuring `person` against the observation periods would not. A hospital that means to drop over a tenth of its people must set a new `extract_date`.

**Test.** `test_a_half_loaded_person_table_waits_for_a_new_date`.
