# A half-reloaded table passed if visits had several rows

**Found by** a tester (`postgres_half_reload_of_busy_table`). The result was -0.041 for -0.096, in 0.5.0 too.

**Cause.** The check counted each person's quarters, which hardly fall. And a view has no storage of its own, so it never seemed to have been emptied.

**Fix.** Rows are counted, and a view's storage is that of the tables beneath it.

**Test.** `test_a_reload_that_has_some_rows_of_every_visit_is_waited_for`.
