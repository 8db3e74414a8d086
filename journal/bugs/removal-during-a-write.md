# A site that was removed while a version was being written was still in it

**Found by** the project's developers, as what was left of [the fix for removed sites](silent-miscoded-site-counts-as-empty.md).

**The cause.** A coordinator reads the register, and then writes the version. The ledger has no write that depends on another key, so a removal could be acknowledged in between.

**The fix.** It needs none. Before a withdrawal is acknowledged, every open study in Score gets its present stage again, under the next number. That is the key that the version wants. If the version wins, it was
published before the withdrawal returned. If it loses, its coordinator starts again and reads the register afresh. A record notes that this has been done, since a withdrawn site repeats itself every 5 s.

**Not chosen.** Announcing each version, and making withdrawals wait for it, costs every study a write, and hangs if the announcer dies.

**The cost.** A withdrawal writes one record for each study that is in Score or open to late sites, and one more. It restarts the gap before those studies' next versions.

**Tests:** the last three in `tests/coordinator/scheduling/test_changing_sites.py`.
