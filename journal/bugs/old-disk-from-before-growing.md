# A home from before the network grew served alone, beside the other two

**Found by** a model tester of the operator's tools, with `old_disk_from_before_growing`. c1 denied an estimate in 54 of 58 reads, and a study that it acknowledged was lost at the repair.

**The cause.** Its `network.toml` listed only itself, so it opened no port for the ledger and nobody could tell it.

**The fix.** Once the coordinators have changed, each sends its list to any that is not serving, through the public port, five times a second (`cluster/herald.py`). A coordinator that believes itself alone
listens for 1.6 s before it serves. The script now gives 0 denials in 56 reads. We chose the public port over always opening the ledger's: a lone coordinator needs no second port, and the same message cures
[away-coordinator-never-returns](away-coordinator-never-returns.md).

**The cost.** Every start of a lone coordinator takes 1.6 s longer, except under `run` and `demo`.

**What no fix can cover.** If the others cannot reach it, it has the same disk and hears the same as a true lone coordinator, which must serve. Then the first member with a later [mark](old-disks-lose-silently.md) stops it.
A caller with none can still be denied an estimate. When the others return, it sets aside what it wrote and rejoins.

**Tests:** `test_a_home_from_when_it_was_alone_denies_nothing_and_rejoins`, and `test_an_old_home_hears_coordinators_that_it_had_removed_and_that_have_enrolled_again`.
