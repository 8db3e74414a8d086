# A flat table ignored `time_zone`

**Found by** a tester (`flat_table_ignores_time_zone`). The result was -0.069 for -0.1. Release 0.5.0 has no such setting, and the same wrong figure.

**Cause.** Only the reader of OMOP tables asked on which clock a column was meant.

**Fix.** A flat table's columns get the same decision, and it is read once more if any must move. With no stated zone they move only if all its zoned times are some zone's midnights, as shown by summer time. Other times in UTC that are set against a plain date are still read in UTC.

**Test.** `test_a_flat_table_in_utc_is_read_on_the_hospitals_clock`.

On seed 1 the script and its control both give -0.0910, and fail. That is the draw: with the true arms and no dates the result is -0.0911, and least squares on the pooled rows gives -0.0880, with a standard error of 0.0029. The rule above has since given way to [one model of stored times](../what-a-stored-time-means.md).
