# A standby that had never run undid a relaxing

A lead from a reviewer's reading, which its test reproduced.

- **How it showed.** Its older, stricter policy was sealed as the latest, and the main machine was cut to it.
- **Cause.** With no `policy.seen`, any policy counted as newly written.
- **Fix.** It counts as old if it is one of those that the latest [follows from](lagging-standby-policy-lost.md), and its file is older than that change.
- **Test.** `test_a_standby_that_never_ran_does_not_undo_a_relaxing`
- **Cost.** None. A file that was copied later without its time still counts as new, which errs towards denying.
- **Not chosen.** Either sign alone. The time would drop a restriction that was prepared in advance, and the list a deliberate return to an earlier policy.
