# A patient far out in a lab's tail could double the width

**Found by** a model tester of the estimates, in `skewed_labs_wide`.

**How it showed.** With six log-normal labs that act through their logs, 4 of 31 draws were up to twice as wide.

**Cause.** It came with [the line for a tail](skewed-confounders.md#larger-sites), which the propensity had too. Its slope is learned from patients just past 4 standard deviations.
A patient 50 further out then had a chance of under 0.001 of being in their own arm, and the largest weight allowed.

**Fix.** Only a continuous outcome's model has the line. A chance is level along it.

The script's 31 draws now have widths of 0.59 to 0.96. The three that we traced had been 1.07 to 1.45.

**What failed.** Taking the line out of the search's models too broke the pooled search, which may offer to replace it.

**Test.** `test_main_effects.py::test_a_patient_far_out_in_a_tail_gets_no_huge_weight`.

**Cost.** Past 4 standard deviations the estimate rests more on the outcome's model. At three sites of 66,000 the bias was 0.35 standard errors before and 0.25 after.
