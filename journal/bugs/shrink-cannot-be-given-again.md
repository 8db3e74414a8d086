# A `shrink` that called off a growth could not be given again

**Found by** a second model tester of the operator's tools, with `shrink_cannot_be_given_again`. Cut short, it left the authority with the old list, and a second try said that there was no such coordinator.

**The cause.** The command looked the name up in the ledger's list, which keeps only those who had a vote.

**The fix.** A name that the authority still lists is known too. It costs nothing.

**Test:** `test_a_growth_is_refused_while_a_port_is_taken_and_can_be_called_off_twice`.
