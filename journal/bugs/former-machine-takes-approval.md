# A former machine took an approval, to no effect

**Found by** the list of known bugs: the lead on `site approve` after a takeover. The command reported success, and the study stayed held.

**The cause.** The machine still had its row for the study.

**The fix.** The book notes which machine has the lease, and `approve` refuses on any other. An approval stays out of the log: it covers what one machine showed, and losing one only asks the hospital again.

**Tests:** `test_a_machine_that_no_longer_answers_takes_no_approval`.
