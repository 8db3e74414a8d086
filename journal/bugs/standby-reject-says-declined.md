# On a standby, `site reject` reported success for any id

**Found by** a tester: `standby_reject_says_declined`.

**The cause.** A standby has no record of studies, and the command took that for nothing to report.

**The fix.** It enters the rejection, and exits with 1, saying what it cannot tell. It does not ask the network.

**Tests:** `test_a_standby_does_not_report_a_rejection_as_whole`.
