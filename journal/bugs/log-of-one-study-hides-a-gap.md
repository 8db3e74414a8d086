# `site log --study` did not say that the log had lost lines

Found by a model tester of the hospital's controls, by reading.

- **How it showed.** The warning appeared only without `--study`.
- **Cause.** A gap names no study, so the filter removed it first.
- **Fix.** Gaps are looked for in the whole log.
- **Test.** `test_the_log_of_one_study_says_that_lines_were_lost`
- **Cost.** None.
