# A study that could not meet its rule waited for a tiny site (H10)

**Found by** a tester, as `doomed_study_waits_for_tiny_site`. A third of the patients were set aside, the rule needed 80%, and the study waited without limit for a site with 1%.

**Cause.** Any silent site held the study, since one might overturn the combiner's verdict.

**Fix.** `rounds.may_recover` asks whether the rule would be met if every silent site, and every site whose total is short, were to contribute. If not, the study fails with the cause.

It still waits if the silent sites would add over a quarter to either side of the comparison that set the others aside, or fewer than three have answered. Those are the rules for planning again.
Failing whatever their size would let an outage of half the network decide. A verdict on the very edge could still have been tipped by a tiny site.

**Test.** `test_a_study_that_a_tiny_site_cannot_save_does_not_wait_for_it`.
