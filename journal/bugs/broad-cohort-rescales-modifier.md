# Every site rescaled a sound modifier

**Found by** a model tester of the statistics, in `broad_cohort_rescales_modifier`.

**How it showed.** A cohort left out the fifth of patients with very high troponin. `predict` was 8.7 standard errors out, and the
curve ran to values that nobody in the cohort had.

**Cause.** A broad cohort's encoding is of the whole tables. Each site compared its cohort's spread with that, and took the
difference for other units.

**Fix.** A site rescales only if its whole table looks to be in other units too. That leaves the curve's range, which is the
encoding's. So with a number among its modifiers, no cohort is broad. I first allowed one that holds 95% of the rows, but
[children who are a small share](predict-for-excluded-children.md) still got a prediction.

**Test.** `test_ranges.py::test_a_cohort_that_leaves_out_a_columns_tail_rescales_no_site`. In the script, `predict` is now within 1.3
standard errors, and the curve ends at 46 ng/L.

**Cost.** Such studies describe their cohort in the first round. So their encoding depends on who answers it, and they share no
models with the same study without those modifiers.
