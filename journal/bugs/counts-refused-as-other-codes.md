# Sound counts were refused as coded differently

Found by a model tester of the clients and connectors. Script: `count_column_refused`.

- **How it showed.** With five sites of one law and the outcome `icu_days > 0`, 4 of 32 studies lost a site. 0.3.0 lost one in 2.
- **Cause.** A count's few nameable values were taken for codes, and its tail for strange ones. The test for a shift passed at any site where the top value was rare, though nobody had -1.
  Where only 0 and 1 were nameable, there was no such test.
- **Fix.** A shift must bring in its new code. The test also applies to the higher of two codes, if the study treats any higher number alike, as `> 0` and `= 0` do.
- **Measured.** Seven laws at 120 to 5,000 rows: 266 of 8,400 sound sites were refused, and now none. Of 1,120 sites whose count was truly shifted, 542 were found, and now 540.
- **Test.** `tests/cohort/vetting/test_counts.py`. Its twelve sound cases failed before.
- **Cost.** We first wrote none, but [it let a shifted code pass](shift-hidden-by-unknown.md).
- **Limit.** A count of which only 0 and 1 are nameable still looks like a flag under `= 1`, or in arithmetic.
