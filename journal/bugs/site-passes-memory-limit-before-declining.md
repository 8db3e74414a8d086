# A site passed its memory limit before it declined

Left open by [wide-study-passes-memory-limit](wide-study-passes-memory-limit.md).

- **How it showed.** 500 text covariates of 12 levels took a site to 1,153 MiB of its own memory, under a limit of 1,024.
- **Cause.** A fit's matrices were claimed before its blocks of features were made, but take memory only when they are written. The last blocks were also held while the next were made.
- **Fix.** Each matrix is claimed again when it is first written, and blocks are let go once used. The peak is now 983 MiB, and 998 and 963 with 230 and 280 such covariates.
- **Test.** `test_a_matrix_is_claimed_when_it_is_first_written_since_other_arrays_may_have_taken_its_room`
- **Cost.** None seen: 180 such covariates publish with the same digest, and 1,990 numeric ones still publish.
- **Wrong guess.** Claiming the matrix alone left 1,026 MiB. The weighed and packed copies of a block count too.
- **Under a hard cap.** Before the fix, with `RLIMIT_AS` leaving it 1,024 MiB, the site lived, showed as `stuck` at that study, and published another. We have not run it in a control group.
