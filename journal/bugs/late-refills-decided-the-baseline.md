# A later refill decided an arm, the cohort or a covariate

Known as J10 for `min_days`. The generated test that records after day 0 change nothing at baseline showed it for a lookback's `days` too, and reading showed it for `during`. It has no outside script.

- **How it showed.** With `gap_days`, a patient whose 90th day lay in a gap was in the arm only if she lived to refill.
- **Cause.** A gap joins an episode only when the next record comes, and the days that a criterion reads left that out.
- **Fix.** `data/omop/refills.py` notes the day on which such an episode became known, and each role takes only those that it could have known. Adding the gap to the days that are read would have been shorter, but would refuse the manual's own examples.
- **Still open.** That day is not passed on through `with` or `without`.
- **Test.** `test_no_refill_after_the_landmark_completes_an_era`, `test_no_refill_after_day_0_changes_a_covariate`
