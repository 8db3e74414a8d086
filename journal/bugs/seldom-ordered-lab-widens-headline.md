# A lab that is seldom ordered can widen a sound headline

**Found by** a tester of the rule for partly blank confounders (`seldom_ordered_lab_widens_headline`, P40). **It is open, and 0.5.0 did not have it.** The interval was 1.4 to 1.9 times as wide in 3 of 7 draws.

**Cause.** `gaps.py: _divides` compares the sites' raw effects, so a true difference in their patients' ages makes a scarce column count as lacking.

**Next.** Compare what is left after the shared models' expected effects. That has not been tried. The rule stays, since without it an interval missed by far.

**Test.** `test_a_lab_that_is_seldom_ordered_for_older_patients_widens_nothing`, an expected failure.
