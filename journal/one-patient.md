# Hiding one extreme cost, one blank, and one rare pair of traits

Each was on the threat model's list with a warning. The tests in `test_one_patient.py` and `test_pairs.py` first read
the patient's value with the limits off, and then fail to with the defaults. Padding is in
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
| **Multiplied by a factor from 1/2 to 3/2** | -0.002 | 81.3% | 10% |

I expected micro-aggregation to win. But it keeps the total, and the total is the leak. It also shrinks the sum of
squares, so it loses coverage as well. Swapping values among the largest 11 keeps both sums, and so hides nothing of
the size. Noise is the only rule that is unbiased and moves the total. Multiplying by a fixed factor is an old remedy in
business statistics (Evans, Zayatz and Slanta, 1998).

- **The factor is a hash of patient and value.** A fresh draw for each study would average away. A site's secret would
  give the same rows another digest in another network. The patient alone would let anyone who knows the identifier undo it.
- **The whole distance from the median is multiplied,** and not only the part beyond the fence. Two cohorts have two
  fences, which would be two equations for the value and the factor.
- **The fence is the cohort's,** from the sample that is drawn anyway, so it costs no pass over the rows.

On `heavy-tails` at a quarter of its size, 60 draws, 33 of 900,000 values were blurred. The headline covered in 59
draws and sites' own intervals 97.8% of the time, with the blur and without. The mean width rose by 1.7%.

What remains: an unbiased sum must show that someone was extreme, and roughly how. Sums by subgroup show roughly who.
A value just inside the fence is exact, but then ten others together are nearly as large. A column that is 0 for all
but one or two patients has no scale for a fence, and is a rare event.

## A blank

A cohort with one more patient, and 40 more known to be recorded, moved an exact count by 0 or 1.

| Option | Verdict |
|---|---|
| Refuse when two cohorts' blanks differ by 1 to 10 | The refusal is the answer, and 13 against 15 is ordinary |
| Repeat the earlier cohort's count | No rounding edge, but the digest would depend on the site's history |
| **Round to 11, like every other count** | Chosen. It hides the patient unless the count is at an edge |

The first two were reasoned through, not built. An analyst with fine columns can search for an edge, so this is the weakest fix here.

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
