# A measured time that was missing for a fifth of patients failed the study

Found by a model tester of the last fixes to the estimates. Script: `measured_time_refused`.

- **How it showed.** `minutes_to_ct > 45` was refused at every site, and both of the offered remedies missed the truth: -0.137 and -0.109 for -0.150. So was `barthel = 100`, measured in under half.
- **Cause.** [Our fix for left joins](left-joined-number-taken-for-missing.md) took any wait that a tenth lack for an event that never happened, and 100 for a code.
- **Fix.** Partly undone. A wait counts only if over half lack it, and a code is over 100. The study gives -0.154.
- **Test.** The cases `minutes_to_scan` and `barthel` of `test_a_wait_or_a_numbered_code_that_is_blank_for_many_is_ambiguous` failed without it. Its two refused waits now lack 70%, and not 30%.
- **Cost.** The two tables are the same, so each line errs on one side. A left-joined wait that most have passes, and a true one that most lack is refused. Both are expected failures in that test.
