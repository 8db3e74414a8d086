# An unused time of export undid eastern midnights

**Found by** a tester (`unused_stamp_undoes_eastern_midnights`). It is in 0.5.0 too. It gave -0.073 for -0.099.

**Cause.** A flat table's midnights were moved only if all its zoned columns were, so as to keep the hours between them and other instants.

**Fix.** They always move, and beside other instants they keep their offsets from UTC. So both their dates and those hours are right. Two such columns are then still an hour short of whole days across the start of summer time, as they were before.

**Test.** `test_eastern_midnights_keep_their_date_and_their_instant_beside_other_times`.
