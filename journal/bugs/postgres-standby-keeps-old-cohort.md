# A correction went unseen on a PostgreSQL standby

**Found by** a tester (`postgres_standby_keeps_old_cohort`). It is in 0.5.0 too. The result was +0.111 for -0.1.

**Cause.** A schema's version was the server's snapshot. A standby's lists no running transaction, so an older one's commit did not change it.

**Fix.** A standby's version is unknown, as a view's is, so each study compiles afresh. Its position in the log would save that work, but can only be read after the snapshot is taken, and so could label old rows as new.

**Test.** `test_nothing_that_was_read_from_a_standby_is_reused`.
