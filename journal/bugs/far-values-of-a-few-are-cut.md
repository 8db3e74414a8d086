# Far values of under twenty patients were cut in silence (W31)

**Found by** [a simulation](../outcomes-measured-again.md#w31). Release 0.6.0 left it partly open, as below. [Stated limits](../stated-limits.md) closed it.

**Cause.** The Census widened a default bound only for 20 patients, so that no small cell could show. But an analyst who declares bounds sees the same patients anyway. What the default must hide is one or two.

**Fix.** Values over four times as far out as the bound need only pass 4.5 deviations of the noise: 12 patients in one bin, or 16 in two. By arithmetic, noise alone does that in about one study of 10,000.

At first it was four deviations, which noise passes ten times as often. That held 4 and 6 of 20 intervals with ten far patients. But `test_one_patient_who_breaks_an_exact_rule_does_not_show` met such a draw, whose standard error was nearly 200 times too large.

Each cell is how many of 20 intervals held the rows' own difference, before; after.

| Far patients | 5 | 10 | 13 | 15 | 20 |
|---|--:|--:|--:|--:|--:|
| Of 500 | 0; 0 | 1; 1 | 2; 8 | 5; 14 | 19; 19 |
| Of 5,000 | 0; 0 | 0; 2 | 3; 9 | 19; 20 | 20; 20 |

**What is left.** Ten or fewer are mostly still cut with no warning. An interval can span them only if some count shows them. Counts with noise of 1.5 would show about seven, at nearly three times the cost to each far patient. That was not built. `test_a_few_far_patients_move_neither_the_bounds_nor_the_width` asks that eight stay hidden.

**Tests.** `test_fifteen_far_costs_mostly_count_in_full`, and the expected failure `test_two_extreme_outcomes_stay_in_the_mean`.
