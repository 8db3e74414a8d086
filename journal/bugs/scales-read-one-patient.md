# Two lookbacks' scales showed the one patient between them

**Found by** following a tester's lead. It has no outside script.

**How it showed.** A site gives a rounded median and spread for each `latest` lookback. Two lookbacks that differ only if one patient has a diagnosis gave equal figures whenever she lacked it. With 30 such pairs, whose `other_units` move the values across the rounding, some pair differed for 3 of 8 secrets when she had it.

**The cause.** All lookbacks shared one secret sample of 95%, so it hid nothing between two of them. Their number was not counted.

**The fix.** Only a lookback that a condition tests has a scale, since the planner reads no other. Each has its own sample, of a share p = 0.5 / sqrt(k) for k of them, and needs 40 values. A count in such a sample tells p / (n (1 - p)) of mu squared, with n p at least 40. All k together then tell about 0.01. That is worked out for a count, and was not measured.

**The cost.** A site with four tested lookbacks needs about 160 values of each to have a say in the usual scale, where it needed 100. It is still checked against the others'.

**Left.** Profile's quantiles of a narrow cohort's covariates also share one sample. The same pair of columns may well work there. It was not tried.

**Test:** `test_the_scales_of_two_lookbacks_do_not_show_the_one_patient_between_them`.
