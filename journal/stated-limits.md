# What was estimated, when privacy limits a patient?

## The problem

Noise hides a patient only if what she adds to a sum is limited. So a continuous outcome has bounds, and a patient counts for a limited number of rows. Both limits were found from what a dozen patients share,
and the result went on calling itself the mean over all rows.

| Script | Gave | The rows' own difference |
|---|--:|--:|
| `far_costs_are_cut_in_silence` (W31): ten patients cost 400,000 or more | -427 (-554 to -300) | +1,573 |
| `frequent_patients_are_cut_in_silence` (W62): three patients have 800 rows | -0.053 | -0.018 |

No better guess can mend this. A limit that followed three patients would show them.

## The choice

The limits are part of the estimand. Every headline and table of effects names them, as do the JSON, a series' files and `predict`. A study can state them: `outcome_bounds`, and now `secondary_bounds` and `rows_per_patient`.

Requiring them was ruled out, since studies of 0.6.0 must still run. Default bounds therefore always bring a warning. One that depended on the count of cut patients would miss just the cases that matter, since its noise is about five patients.

## A stated limit on rows

| Option | Verdict |
|---|---|
| Weight each row of a frequent patient by the limit over her rows | Not built. Hazards, Table 1 and profiles each limit a patient in their own way, so each would need the weight |
| Keep her first rows | Not built. Her rows are ordered by a hash of their content, so like rows lie together and the sample would be biased |
| Keep evenly spaced rows from a random start, where the cohort is selected | Chosen. Every figure then has the same rows, and no later code knows of it |

The plan then gives every sum room for so many rows that all pull one way, and there is no rehearsal. These are 40 draws of the second script's world. Each is judged against the mean over rows so limited.

| `rows_per_patient` | Truth | Mean error | Covers | Width |
|---|--:|--:|--:|--:|
| Not stated: 15 to 45, as the result says | -0.049 | 0.001 | 38 | 0.018 |
| 1 | -0.050 | 0.001 | 38 | 0.017 |
| 20 | -0.049 | 0.000 | 37 | 0.018 |
| 200 | -0.041 | -0.001 | 38 | 0.065 |
| 800 | -0.018 | 0.012, give or take 0.009 | 37 | 0.221 |

All 40 studies with no stated limit had the warning. The width at 800 is the price of hiding a patient who is 4% of the rows. At 10,000 the noise swamped even the count of rows, and one of three intervals missed. So a limit of over a twentieth of the rows is refused.

## What was not deleted

I expected to delete the Census's widening of default bounds, and the rehearsal. A study that states its limits uses neither. But they keep a default study near the mean that its analyst most likely wants:
[the first](outcome-bounds.md#with-sealed-totals) took two results of six from 0.00 to about 0.3, and [the second](limits-by-rehearsal.md) removed over a standard error of bias. Without them the result would be truthful and less useful, so they stay.

Under the default, a patient whose outcomes are extreme can count for less than the stated number. The warning says so.

## The privacy budget

Two studies that differ only in the limit differ by some rows of the patients who pass it, and the budget does not see that: 60 such studies were all answered, where 22 are if a whole patient is left out.
Release 0.6.0 also answers all 60 if the cohort's condition leaves out one of her rows, so the key gives an analyst no new power. It is listed as K30.

## Tests

`tests/planning/test_stated_limits.py`. Three expected failures asked a default study to count patients whom it must hide. `test_two_extreme_outcomes_stay_in_the_mean_within_stated_bounds`, and the case of two patients in
`test_a_few_patients_with_very_many_rows_count_in_full`, now state their limit and pass with the same data and tolerances. `test_a_handful_of_patients_with_very_many_rows_count_in_full` was not strict, and gave way to `test_a_stated_limit_gives_its_estimand`.
