# Loss after the main outcome was not weighted for by the history

**Found by** a tester: `early_main_outcome_hides_later_loss`.

**How it showed.** Nearly all had the main outcome before anyone stopped treatment. A secondary outcome had -0.05 for 0, with no warning.

**Cause.** The history's scores of censoring were fitted on the main outcome's follow-up alone. A further outcome also took the main one's model of loss if that saw a quarter of its losses.

**Fix.** Each arm has a sparse model of censoring after the main outcome, with delayed entry. A further outcome has its own model of loss unless the main one sees three quarters of its losses in each arm.

**Test.** `test_loss_after_the_main_outcome_is_weighted_for_by_the_history`.
