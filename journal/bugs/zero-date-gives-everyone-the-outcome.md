# Day zero for the living gave everyone the outcome

A tester of 0.5.0 found it (`zero_date_gives_everyone_the_outcome`). Risks were 0.41 and 0.48 for 0.11 and 0.21.

**Cause.** Only dates up to 1900 were doubted.

**Fix.** `cohort/vetting/dates.py` reads the study twice, with a column's one outstanding date as it is and as a blank, and asks if they differ. It needs no other site, so it works where all have the filler. A study that reads the filler rightly is not asked.

**Test.** `test_a_date_that_stands_for_never_is_asked_about` and `test_it_passes_where_the_study_reads_it_rightly` in `tests/data/sources/test_as_meant.py`.
