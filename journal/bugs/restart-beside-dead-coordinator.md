# An orderly restart beside a dead coordinator stopped the network

**Found by** the list of known bugs: H13, `restart_beside_dead_coordinator`. Two of three ran, and both answered 503.

**The cause.** Nothing showed that the restarted disk was current.

**The fix.** It leaves a [farewell](../farewells.md) with the other. After a crash no such evidence can exist.

**Tests:** `tests/simulation/test_farewells.py`. Expected to fail: `test_a_bare_majority_serves_again_after_a_crash`.
