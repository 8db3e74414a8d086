# Two lookbacks' scales showed the one patient between them

**Found by** following a tester's lead. It has no outside script.

**How it showed.** A site gives a rounded median and spread for each `latest` lookback. Two lookbacks that differ only if one patient has a diagnosis gave equal figures whenever she lacked it. With 30 such pairs, whose `other_units` move the values across the rounding, some pair differed for 3 of 8 secrets when she had it.

**The cause.** All lookbacks shared one secret sample of 95%, so it hid nothing between two of them. Their number was not counted.

**The fix.** Only a lookback that a condition tests has a scale, since the planner reads no other. Each has its own sample, of a share p = 0.5 / sqrt(k) for k of them, and needs 40 values. A count in such a sample tells p / (n (1 - p)) of mu squared, with n p at least 40. All k together then tell about 0.01. That is worked out for a count of the whole sample, and was not measured. A spread that turns on the top twentieth of the values tells up to 20 times as much.

**The cost.** A site with four tested lookbacks needs about 160 values of each to have a say in the usual scale, where it needed 100. It is still checked against the others'.

**Left.** Profile's descriptions of a narrow cohort's covariates also share one sample, and the same attack works there (K31). With 10 pairs of derived columns and 201 patients, some pair's spreads differed for 9 of 10 secrets if she had the diagnosis, and for none if she had not. The budget admits that study.
A thinner sample for each column was worked out, and not built. It would only raise the number of columns needed, since each also has its own decisions, such as whether it is blank, at 0.12 of mu squared each. The budget must count those, as it does for concept sets. [Formulas now have both](formulas-quantiles.md).

**Test:** `test_the_scales_of_two_lookbacks_do_not_show_the_one_patient_between_them`.
