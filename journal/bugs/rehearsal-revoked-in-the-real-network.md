# A revocation in a rehearsal took effect in the real network

**Found by** a tester, in 0.7.0. Outside script: `drill_revokes_in_the_real_network`.

**How it showed.** An analyst was revoked on a copy of the homes, on the coordinator's own machine. The real coordinator then gave her 403.

**Cause.** The machine's memory of revocations is named by the authority and the coordinator, so both homes had the same one.

**Fix.** The memory says which folder wrote it, and any other drops it, as after a reboot. A restore into another folder therefore needs `network confirm`.

A file for each folder was the suggested cure. But a home that moved and came back would find its old file, which would vouch for too few revocations.

**Test.** `test_a_rehearsal_on_a_copy_of_the_home_adds_nothing_and_leaves_nothing_that_vouches`
