# A SAS or Stata table of flags that ends in zeros is refused: it cannot be told from a fault

**Found by** a tester (R10, in the list of known bugs).

**Cause.** A copy into space that was set aside ends in zeros until it is finished, and its header already has the full count of rows.

**Not fixed.** We wrote a sound Stata table of 1,000 patients whose last 900 have no flag, and an unfinished copy of one in which 600 have them. All 16,514 bytes were the same.
Any reader, for pooled rows too, would find a rate of 10% for 60% in the second. So the hospital is still asked, and can save the table in another format.

**Test.** `test_a_stata_table_of_flags_may_end_in_rows_of_zeros`, an expected failure.
