# Hiding one extreme cost, one blank, and one rare pair of traits

[Noise](noise.md) supersedes the blur, and the rule for blanks.

Each was on the threat model's list with a warning. The tests in `test_one_patient.py`, `test_losses.py` and `test_pairs.py`
first read the patient's value with the guard off, and then fail to with the defaults. Padding is in
[differencing](differencing.md).

## An extreme outcome

An arm's mean, less the usual, times the arm's size gave a planted cost to within 5%. The site cannot drop out or
drop the row, since either selects by outcome. `journal/paths/extreme_rules.py` tries the rest on the mean of 400
log-normal values (log scale 2, mean 1, 20,000 draws), and on one value 1,000 times the usual.

| Rule | Bias | Coverage of a plain interval | The giant is read to 5% |
|---|---|---|---|
| As it is | -0.003 | 81.5% | always |
| Clipped at the fence | -0.066 | 80.5% | never |
| The largest 11 each take their mean | -0.003 | 77.7% | always |
| **Moved by up to half of its distance** | -0.003 | 81.3% | 10% |

I expected micro-aggregation to win. But it keeps the total, and the total is the leak. It also shrinks the sum of
squares, so it loses coverage as well. Swapping values among the largest 11 keeps both sums, and so hides nothing of
the size. Noise is the only rule that is unbiased and moves the total. Multiplying by a fixed factor is an old remedy in
business statistics (Evans, Zayatz and Slanta, 1998).

A fresh draw for each study would average away, and a site's secret would give the same rows another digest in another
network. So the move is a hash of the rows. The first version multiplied the distance from the median by a hash of patient
and value, and took the fence from the sample of 65,536 patients. It had three faults:

| Fault | Shown by | Now |
|---|---|---|
| Two cohorts have two medians, and so gave two equations for value and factor | From its two blurred values, with medians 10 and 12, algebra gave 1,234,567 to the unit | The distance is rounded to four bits and hashed too, so two cohorts give the same move or unrelated ones |
| Nothing in the hash was secret from someone who knew the identifier and guessed a round value | Reading it | The hash includes the table's first four nonzero values. A hash of the whole column would be redrawn by every extract; four are redrawn about 0.4 times for 10% of growth |
| A rare, costly arm was barely in the sample, so all of it lay outside the fence | 20 treated in 400,000: all blurred, and their standard deviation rose from 0.8 to 326 | The reach is from every cohort patient, for 0.2 CPU-s at 8M rows |

Ordinary skewed data is touched more often than I expected, and it matters little. Over 1,500 draws of each law, these are
the share of sites with any value moved, and the root mean square shift of the site's mean in its standard errors. The mean
shift was never over 0.01, and standard errors rose by at most 2.4%.

| Outcome | 30 patients | 400 | 5,000 |
|---|---|---|---|
| Log-normal cost, log scale 1.5 | 75%, 0.23 | 9%, 0.08 | 2%, 0.03 |
| The same, with 95% zeros | 12%, 0.10 | 62%, 0.20 | 9%, 0.07 |
| Negative binomial count, mean 2 | 25%, 0.12 | never | never |
| Poisson count, mean 0.1; a five-point scale with 85% ties | never | never | never |
| Three values about 100 times the usual | always, 0.30 | always, 0.28 | always, 0.28 |

With the first version, on `heavy-tails` at a quarter of its size, 60 draws, 33 of 900,000 values were blurred. The headline
covered in 59 draws and sites' own intervals 97.8% of the time, with the blur and without. The mean width rose by 1.7%.

What remains: an unbiased sum must show that someone was extreme, and roughly how. Sums by subgroup show roughly who.
A value just inside the fence is exact, but then ten others together are nearly as large. A column that is 0 for all
but one or two patients has no scale for a fence, and is a rare event.

## A blank

A cohort with one more patient, and 40 more known to be recorded, moved an exact count by 0 or 1.

| Option | Verdict |
|---|---|
| Refuse when two cohorts' blanks differ by 1 to 10 | The refusal is the answer, and 13 against 15 is ordinary |
| Round to 11, like every other count | Built first, and withdrawn. An analyst can put the count at an edge, and everyone lost exact counts |
| Mask a count that is near an earlier one | Not built. A masked count reads as "a few", so thousands of blanks would go without their model |
| **Repeat the count of another cohort whose lost patients are within 0 to 10** | Chosen. No count is an edge, but the digest can depend on the site's past |

- **A distance of 0 is repeated too,** and a repeated set is never remembered. Otherwise what a third study is compared with
  would depend on the patient, or a chain of near cohorts would hold a count at 20 while the truth reached 80.
- **The nearest set wins,** since a patient who is in none of them adds 1 to every distance.
- **Each arm's rounded count follows the whole.** It reaches the analyst through `differential_loss`, and has its own edges.

The cost is in studies that show another count than a site with no past would. `python -m benchmarks.differencing --week`
counts them. Meridian's 200 have no blanks, so none is touched, and none is in the stroke trial's seven. So I blanked 2% of each
outcome at Meridian's smallest site, cut it down, and tried narrower distances:

| Rows | Within 10 | Within 3 | Within 1 |
|---|---|---|---|
| 20,000 | 0 of 200 | | |
| 5,000 | 35 | 5 | 0 |
| 2,000 | 66 | 40 | 10 |
| 600 | 151 of 189 | 54 | 23 |

Within 1 is far cheaper at small sites, but falls to someone who knows one other blank, and leaves a group of two exposed.
I kept the distance that every other rule uses.

What remains: any exact count moves by one for some patient. Cohorts with 20 and 15 blanks, then their union with the
patient and padding, gave 35 or 36. A search of combinations would catch that, but also "men, women, everyone". And a cohort
with no other blank shows 0 or `null` in a single study. So this is still the weakest fix here.

## A rare pair of traits

The curvature is a Gram matrix, so for least squares its entries are counts. With 170 terms and 8,192 rows, about 500
entries covered 1 to 10 patients; on `wide`, two thirds covered under 11. Only coordinators see them. The other three cells
of each cross-table, and each arm's part, follow by subtraction, so all are replaced.

The difficulty is that the wire holds a Cholesky factor, and a matrix with entries replaced is indefinite. Figures are the
headline's error in oracle standard errors, and its width over the oracle's, for two draws of `wide`.

| Small cells | Repair | Draw 0 | Draw 1 |
|---|---|---|---|
| As they are | None | 1.79, 1.65 | 0.65, 1.80 |
| As if the terms were unrelated | A ridge, doubled until it serves | 1.89, 1.45 | 0.95, 1.46 |
| **The pooled count of like pairs** | Turn the 16 worst directions, then a ridge | 1.80, 1.65 | 0.65, 1.78 |

The second row changed nothing that mattered on seven narrow worlds, and I took it as done. On `wide` it moved all four
draws the same way, by 0.1 to 0.4, and narrowed the interval. At most 20 eigenvalues were negative, and the ridge that
covered them was about a hundred patients, on flags that had about 150. Rare diagnoses also met 1.2 times as often as chance.
The chosen repair uses only the matrix that is already safe. It costs about 0.3 CPU-s at a site that sends a curvature of 1,000
terms, and 0.05 s at 300.

Zeroing small cells was not tried: with many flags, the centred matrix is then far from definite. Dropping the patients in them
would drop nearly everybody.
