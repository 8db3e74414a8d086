# A grace period warns of deaths and loss that do not differ (W131, open)

Found by a tester of the fixes to entry studies. Script: `grace_warns_of_unequal_deaths`.

- **How it shows.** A tenth die on days 0 to 2, and the drug does nothing. The estimate is right, but the result says that 4.4% of the treated arm and 16.6% of the control arm had died, and that deaths differ by arm. Loss within the period gives a like warning.
- **Cause, from reading.** Both checks count each patient once, by whether she started. Whoever dies or leaves early has had less time to start.
- **Why it is open.** The checks need sums under the clones' weights, each with its bound and noise.
- **Test.** `test_deaths_and_loss_that_both_strategies_share_are_not_said_to_differ`, which is expected to fail.
