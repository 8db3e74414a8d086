# An old copy of the authority signed certificates that a coordinator could not use

**Found by** a model tester of the fixes to the ledger, in `old_authority_copy_breaks_renewal` and `old_authority_copy_blocks_restore`. [Refusing a reused name's old keys](reused-name-admits-old-keys.md) had caused it; 0.3.0 passes.

**The cause.** A copy from before a name was added again signs for the earlier generation, which the list refuses.

**The fix, in part.** `enrol accept` refuses such a grant and keeps the working key.

**Still open.** After a restore on new machines, that coordinator does not start and the others wait for it, until its `network.toml` is copied into the authority and it is renewed. Its error says so.
Letting a request name its generation was rejected: a coordinator could claim one that outlasts its removal. The earlier fix stays, since without it a removed key reads and writes the ledger.

**Tests:** `test_an_old_copy_of_the_authority_spoils_no_key_and_can_be_given_the_list`, and, expected to fail, `test_an_old_copy_of_the_authority_enrols_a_name_that_was_added_again`.
