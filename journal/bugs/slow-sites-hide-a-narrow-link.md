# Busy sites hid a coordinator's narrow link

P1 and T9.

**Found by** the list of known bugs. Healthy sites were marked absent when one coordinator's link narrowed under load.

**The cause.** We logged every coordinator's reading in the loaded test. Between two polls a site writes to its log, and the gauge counted that as the link's delay.
On crowded cores, sound links read up to 2.25 s. A narrow one must read four times the median, so one of 6 s went unnoticed for four minutes, and its sites went back to it.

**The fix.** A site says how long it kept the last answer, in steps of 0.25 s, and the gauge takes that off. A coordinator could already see the whole gap, so this tells it little that is new. Sites are still excused by the whole gap.
Sound links then mostly read under 1 s at the same load. A site cannot time its wait to be woken, so that is still counted.

**The test** has both goals as assertions again. A poll is late if it was sent over 20 s after the link narrowed, which the relay tells by its queue towards the coordinator.
It used to strike the coordinator with the most polls since the start. One of the first three runs after the fix failed, and that coordinator's gauge made no reading of the narrow link.
We infer that it no longer had the five sites that the test means it to have, and that any coordinator of a thousand sites has. So the test now strikes the one with the most sites at that moment. It then passed nine runs of nine, at loads of 35 to 75 on 32 cores.

**A second cause.** Those nine runs misled us: a tester's three, on a quieter machine, all marked sites absent 8 to 12 s after the link narrowed. A stall excused its sites only while most of five or more were away.
So the first to move ended the excuse of the rest, before the gauge had enough long gaps to take over. A stall now keeps its excuse for the time in which all would have moved.

**A third.** Sixteen runs then passed. In the next, at a load of 85, no site was absent, but one polled the narrow link again after a minute. The logged readings of earlier runs show a likely cause:
whenever one coordinator was silent for a moment, the narrow link became the median of the two that were left. Links are now compared by every coordinator's last report.

**Tests:** `test_a_narrow_link_is_still_known_while_a_coordinator_is_silent`, `test_sites_behind_a_stalled_link_stay_excused_while_the_first_of_them_move`, `test_sites_that_are_slow_to_poll_again_do_not_make_a_link_look_narrow`, `test_sites_that_seldom_ping_leave_a_narrow_link_and_are_not_marked_absent`.
