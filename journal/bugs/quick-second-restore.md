# A second restore within ten seconds made every hospital rejoin

**Found by** the simulator of decisions: H23, or quick_second_restore.

**The cause.** A restore was judged, and its tally given to the sites, only after the wait for absent ones. The next restore found it unjudged, and no tally of its era.

**The fix.** Both now happen as soon as a site that kept watch has called. Only serving and the ending of doubts wait for the rest, and a later witness that knew more still overturns the verdict.

**Tests:** `test_a_second_restore_during_the_hearing_of_the_first_needs_no_person`.

Seed 27 of the simulator showed another needless doubt. Two old homes were counted 80 ms before the current one had restated its entries. A restore now waits up to 3 s for all homes.
