# Sharp intervals

## The problem

At ordinary sizes, 15 of 26 worlds covered in every draw, and the median interval was 2.1 times the oracle's. Half of the
worlds have under 0.3 standard errors (SE) of bias, and the allowance gave them 1 to 3. Sites' intervals covered in 99 to
100%. The [earlier rules](bias-allowance.md) had 17 tuned constants, and their probe took a sixth of a large site's time.

## Method

Each draw was run once, and kept every site's coefficients on the map's terms, several probes, and the exact bias against the
true models. Rules were then fitted offline, to about 800 draws of 4,800 to 16M rows. Coverage is computed from the error
against the oracle on the same rows, so five draws do the work of a hundred.
[`paths/allowance_rules.py`](paths/allowance_rules.py) does this for the ordinary size. `blind-1` to `blind-7` were tuned on.

## What each change gained

At 60,000 rows, over 26 worlds, with release 0.2.0's models. Each rule has its best multiples for 94.5% in the worst world.

| Rule | Median width | Mean coverage | Median error / oracle's |
|---|---|---|---|
| No allowance | 1.02 | 78.5% | 1.05 |
| The old one: all faint terms, on both sides | 1.94 | 98.9% | 1.05 |
| The same figure, on the side that its sign gives | 1.50 | 97.0% | 1.29 |
| Only the learned terms | 1.29 | 96.0% | 1.18 |

- **The sign was the largest gain.** What a search misses confounds the way that what it barely found does. Taking out the
  middle of the range halves the allowance. The price is the last column: where there was no bias, the estimate moves by
  up to one SE. In the harsh worlds it gains, and the mean error over all of them fell from 1.58 to 1.33.
- **Faint cosines say almost nothing.** Their sum was 0.19 in `bedside`, with 0.1 SE of bias, and 0.16 in `warning-score`, with 1.6.
- Terms that only one site proposed, as in Good and Turing's estimate, did worse (1.38, and 77% in `blind-3`), since two sites
  never propose the same direction. So did Wald statistics in place of the fitted coefficients (76% in `warning-score`).
- A probe at each small site has no power, as was known. Pooling its vectors across sites would have, but the noise that they
  need is larger than their sampling error. That is a calculation, and it was not built.

**Then the shared models gained noise, and `warning-score` fell to 88%.** Its search finds two terms, so the learned ones miss
its bias. Adding a share of the cosines cost every world the same width. Taking the *larger* of the two figures costs only the
worlds that were under the median anyway. With 64 fresh draws of each world, `warning-score` and `blind-3` were still at 92.8%
and 92.0%. Widening by a fifth for the cosines took the median from 1.53 to 1.59. Taking out a quarter of their figure costs no width, and does as well.

## Large studies

I first dropped the probe, since at 3.6M rows the faint terms alone, scaled by the search's size, did as well. Studies of 16M
rows, weighted as 60M, showed where each fails. Figures are in the SE of 60M rows.

| World | Bias | Faint terms, L | L behind the network's outputs | Probe of 1,000 features, pooled |
|---|---|---|---|---|
| `meridian` | 0.4 | 2.5 | | 0.7 |
| `protocols` | 5.7 | 7.3 | | 2.0 |
| `blind-2` | 7.4 | 7.5 | | 0.5 |
| `blind-7` | 18.4 | 17.7 | | 2.6 |
| `blind-4` | -1.8 | 0.7 | | -0.1 |
| `layers`, with a network | 0.8 | 21.3 | 3.5 | 0.4 |
| A ReLU net of 40 and 30 units, with a network | 10.1 | 17.1 | 6.4 | 2.3 |

- With no network, the terms always reach the bias and the probe may see a sixteenth of it. So those studies have no probe,
  and their sites do no work on each row. The price is width in easy worlds, where L is six times the bias.
- Behind a network the terms cannot tell 0.8 from 10. Counting them after its outputs failed too: `blind-3` then had 1.9 for 8.6.
  So those few studies keep a probe. It has half the features and half the rows, is never applied to a row, and is pooled by
  precision, which took its noise from 0.3 SE at four sites to 0.12.
- `blind-4`'s bias has the wrong sign. A floor on the terms' sizes, whatever their signs, raised it from 59% to 91%.

There are now nine constants: the crowd, faintness, the usual reach, the cosines' share, the floor, two for a trial, and two for the
probe. Three powers of the search's size were chosen too.

## Sites

A site's `effect` spanned `borrowed`, which covers always where sites do not differ. The interval that is valid by itself
covered 95.9%, at 0.89 of the width of `own`. But `borrowed` must lie within it, and cut to it covered only 90 to 92.5% where
sites vary. So the valid interval is taken at 97%, and `borrowed` is cut to that.

## Warnings

`model_bias` failed in most draws of every harsh world, though the interval allows for it. It now fails only where twice the
allowance would bring zero into the interval. A check that fails at sites with under a fifth of the patients is no warning.

## The result

On 200 fresh draws of each of 26 worlds, with the sites' noise on. [Accuracy](../docs/accuracy.md) has the tables.

| | 0.2.0 | Now | Target |
|---|---|---|---|
| Median width / oracle's | 2.1 | 1.55 | 1.5, missed |
| Lowest coverage of a world | 94.5% | 94.0% | 93% |
| Mean coverage | 99.1% | 97.7% | At most 98.5% |
| RHC's width / its reference's | 1.78 | 1.34 | 1.3, missed |
| Median width at 60M rows | 1.7 | 2.1 | None; it is the price of dropping the probe |

The offline 1.29 did not survive: the noise on the shared models, and the cosines that it made necessary, took most of the gain
beyond the sign's. No new blind worlds were ready, so nothing here is held out.

## What is left

- The estimate is over-corrected in easy nonlinear worlds, by 0.5 to 1 SE, and by 2.0 in `steps` and 2.6 in `pockets`.
- At 60M rows, a probe in every study would win back the width, at the cost of work on each row.
- Small harsh studies miss, as they did. At 15,000 rows `blind-2` had 65% and three others 82 to 89%. At 4,800 rows the mean was 87%.
- Counting the cosines in full at such sizes gave 95%, but took RHC to 1.9 times its reference's width and 2.3 SE from it.
