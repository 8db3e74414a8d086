# An old disk undid a second withdrawal

**Found by** a model tester of the operator's tools, with `old_disk_undoes_second_withdrawal`. The disk held a rejoining that the network had never seen, so the network honoured it.

**The fix.** A withdrawal carries the name of the last rejoining, and spends it.

**Test:** `test_a_withdrawal_spends_a_rejoining_that_the_network_never_saw`.
