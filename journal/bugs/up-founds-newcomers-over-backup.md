# `up` founded added coordinators, and they outvoted a restored backup

Found by a second model tester of the operator's tools. Script: `up_founds_newcomers_over_backup`.

**How it showed.** After `network grow` and a restore, `up` was ready with an empty network.

**Cause.** It founded every coordinator with no keys. Two new, empty ledgers are a majority of three.

**Fix.** It founds only in a network whose coordinators have never changed, and only one that never had a certificate.

**Test.** `test_up_founds_no_coordinator_that_was_added_later`.
