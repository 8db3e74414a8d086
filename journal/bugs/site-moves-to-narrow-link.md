# A site that left a slow disk could move to a narrow link, and stay

**Found by** reading the dialler, after a run of the loaded test of P1 in which an upload took 8 s two minutes after the link had narrowed.

**The cause.** A site knew of a narrow link only by using it, and left any slow coordinator at most once in 30 s.

**The fix.** Every coordinator names the narrow ones, and the 30 s are counted for each coordinator. This is one cause of P1: see [the runs](../narrow-links.md#a-further-cause).

**Tests:** `test_a_caller_that_leaves_a_slow_disk_passes_over_a_link_that_it_is_told_is_narrow`.
