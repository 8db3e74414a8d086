# A small hospital counted as a billion patients after a restore

**Found by** a tester: `unknown_size_fails_lenient_study`. A version claimed to cover 0.0006% of the patients, for a true 95%, and a study that needed half failed.

**The cause.** A [lost registration](restore-hides-newer-hospital.md) was stood in for by one of 10^9 rows.

**The fix.** The site repeats the rounded size that it last registered. That has already left the hospital, so repeating it needs no consent that the doubt withholds.
A first draft kept the size from before the gate had rounded it, which the test caught. It now keeps the one that the network acknowledged.

**What remains.** A standby that never registered knows no size. If only it calls, the hospital still counts as 10^9 rows, until one that knows does.

**Test:** `test_a_hospital_that_neither_backup_nor_home_knows_is_listed_at_its_own_size`.
