# Figures of loading count barred records (K32, open)

**Found by** the mender of [barred records](barred-records-were-read.md), from reading. It has no outside script.

**How it shows.** With one barred measurement and no other, a cohort lists that domain as recorded. With none, it does not.

**The cause.** Bars [apply when records are read](../bars-in-the-store.md), and a few figures are worked out at loading, for any policy. Each is of a whole table, so no study can aim it at a patient.

**Not yet tried.** They could be worked out once for each policy's bars, as the census is. That reads every table whenever the bars change.

**Test:** `test_a_table_that_has_only_barred_records_looks_empty`, which is expected to fail.
