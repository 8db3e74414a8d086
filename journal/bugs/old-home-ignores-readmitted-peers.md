# A copied old home refused its peers' list, and served alone

**Found by** a model tester of the ledger, in `old_home_ignores_readmitted_peers`. c1 denied an estimate in 47 and 49 of about 55 reads, and acknowledged a study that the others lacked.

**The cause.** The home was from between a shrink and a growth under the same names. It told a readmitted peer from a removed one by the certificate's date and the time of `network.toml`, which `cp -r` resets.

**The fix.** It compares the certificate's [generation](reused-name-admits-old-keys.md) with the list's revision.

**What remains.** A name that 0.3.0 added again has no generation, so the dates still decide for it.

**Test:** `test_an_old_home_hears_coordinators_that_it_had_removed_and_that_have_enrolled_again`, which now touches the file.
