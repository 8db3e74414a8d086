# A newcomer that was called off could still get a vote, with no address

**Found by** the simulator's new `lists` scenario, in 1 of its first 700 schedules (665). A model tester of the ledger had asked for it: `resize` tells replicas who is leaving from every disk, which no coordinator sees.
Five more failures were the scenario's own, where an abandoned change overtook the last one. We did not show the bug on real processes.

**The cause.** A list named as leaving only those who voted when it was made. An epoch that gives a newcomer its vote may already have been proposed. `shrink` then reported success, and the voter's address was gone.
In the schedule a power cut followed, and the rest waited for it. By our reading, a lone coordinator would have lost its majority for good.

**The fix.** Every name that a list drops is leaving. One that has never voted stays so for 5 s, and `shrink` waits for that.

**The cost.** Calling off a growth takes 5 s longer.

**What remains.** The 5 s are a judgement: a proposal that is held up for longer has the same effect.

**Test:** `test_a_newcomer_that_is_called_off_keeps_its_address_until_it_can_get_no_vote`.
