# An old copy of the authority signed certificates that a coordinator could not use

**Found by** a model tester of the fixes to the ledger, in `old_authority_copy_breaks_renewal` and `old_authority_copy_blocks_restore`. [Refusing a reused name's old keys](reused-name-admits-old-keys.md) had caused it; 0.3.0 passes.

**The cause.** A copy from before a name was added again signs for the earlier generation, which the list refuses.

After a restore on new machines, that coordinator did not start, and the others waited for it.

**The fix.** `grow` gives the list a time by which every certificate so far had been signed: the present, or the latest date in its authority. A certificate of an earlier generation counts if it was signed after that,
at every door (`Credential.is_later`). The removed keys are all older. `enrol accept` refuses a grant that would not count, and keeps the working key.

**Not chosen.** Letting a request name its generation: a coordinator could claim one that outlasts its removal. Taking the time from the coordinator: a call that is hedged to two would make two different lists.

**The cost.** A clock now has a small part. A removed key would count if a copy of the authority other than `grow`'s had dated it later than the growth, which takes a fast clock and under two days between the two.
If the old copy's clock is behind the growth, its grant is refused as before, and the error says what to do.

**Tests:** `test_an_old_copy_of_the_authority_enrols_a_name_that_was_added_again`, `test_an_old_copy_of_the_authority_spoils_no_key_and_can_be_given_the_list`, and on real processes
`test_an_old_copy_of_the_authority_restores_a_network_that_has_used_a_name_again`, which also tries the removed key at all three ports.
