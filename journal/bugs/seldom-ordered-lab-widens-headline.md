# A lab that was seldom ordered widened a sound headline

**Found by** a tester of the rule for partly blank confounders (`seldom_ordered_lab_widens_headline`, P40). 0.5.0 did not have it.

**How it showed.** The interval was 1.4 to 1.9 times as wide in 3 of 7 draws.

**Cause.** A scarce column counts as lacking if it divides the sites' effects. That test read their raw effects, which differ with their patients' ages.

**Fix.** It reads their levels, as every other comparison of sites does: each effect, less what is expected for those patients at that baseline. What the models learned from the column's blanks is first taken out of that expectation, so a bias cannot explain itself away. The choice among barred concepts uses the same test.
Over 60 draws the headline's mean width fell from 1.26 to 1.02 times an oracle's. Where doctors knew the blank values, the sites were set aside in all 60 draws, before and after.

**Test.** `test_a_lab_that_is_seldom_ordered_for_older_patients_widens_nothing`.
