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

## The first result

On 200 fresh draws of each of 26 worlds, with the sites' noise on, at commit `1e228ea`. [The held-out run](held-out-worlds.md) supersedes these figures.

| | 0.2.0 | Now | Target |
|---|---|---|---|
| Median width / oracle's | 2.1 | 1.55 | 1.5, missed |
| Lowest coverage of a world | 94.5% | 94.0% | 93% |
| Mean coverage | 99.1% | 97.7% | At most 98.5% |
| RHC's width / its reference's | 1.78 | 1.34 | 1.3, missed |
| Median width at 60M rows | 1.7 | 2.1 | None; it is the price of dropping the probe |

The offline 1.29 did not survive: the noise on the shared models, and the cosines that it made necessary, took most of the gain
beyond the sign's. No new blind worlds were ready, so nothing here is held out.

## The second rule

That rule moved easy worlds by 0.5 to 2.6 SE, was 2.1 times the oracle's width at 60M rows, and covered `tangle` at a million rows in 73%.
About 3,700 draws, of 1,000 to 60M rows, kept each term's two coefficients. Some 90 sums of them were tried as predictors of the error
against the oracle, leaving out one world at a time. Figures are root mean square errors, in SE.

| Predictor | 15,000 rows | 60,000 | 60M |
|---|--:|--:|--:|
| The first rule's correction | 1.24 | 0.98 | 1.43 |
| Its learned terms, with the best multiple | 1.24 | 0.90 | 1.50 |
| Terms faint by the *product* of their χ² in the two models, without guesses | 1.17 | 0.85 | |
| All that the later half of the map removed | | | 1.11 |

The last is a learning curve read at its end, and costs nothing. **It did what I expected to need a probe for.** A probe in every study saw 3% of
`blind-2`'s bias at 60M rows and more than all of `products`', so it was not restored. In a short map the later half may be one strong
term, so it starts after 30 terms, and very strong ones are damped.

Whole rules were then fitted for width, with a penalty on each world's shortfall in coverage. Each line is one change, offline.

| Change | Gain | Cost |
|---|---|---|
| The later half of the map | At 60M rows the error falls from 2.7 SE to about 1.9, and the median width from 2.07 to about 1.8 | |
| Dividing by the share of outcomes that are known | `tangle` at a million rows covers in 94% or more, from 73% | It is 4 times the oracle's width at 200,000 rows, from 2.8 |
| The cosines count only while few terms are learned | Median width at 60,000 rows 1.57 to 1.39 | `warning-score` then needs them in full: about 1.46 |
| A slight figure is taken out only in part | The median world's bias 0.49 to 0.34 SE | Three points in the worst world at 15,000 rows, so it fades in small studies |
| The product of χ² for the cosines too | One formula | None |

Behind a network, the probe alone missed two fresh draws of 60M rows, by 7.7 and 5.4 SE. Over 33 such draws the terms' figure was as good a guide as
the probe's. With both, and their doubts added in quadrature, coverage went from 90% to 99%. The median world behind a network went from 2.3 to 2.6 times
the oracle's width, and `blind-1` from 3.3 to 5.1. That was fitted to those draws.

Wrong guesses: the ratio of strong to faint terms, the count of terms, and the agreement of their signs do not tell `pockets`, whose bias is a
third of its figure, from `blind-3`, whose bias is one and a half times it. Nor does anything tell `warning-score`, with 1.4 SE, from `bedside`,
with 0.1, so the correction splits the difference and is wrong for both. An interval that is not symmetric would let the estimate stay put, but every effect,
contrast and curve would have to carry two allowances. It was not built.

[The held-out run](held-out-worlds.md) has the results, and [small studies](small-studies.md) their own test. There are more constants than before:
18, from 9, beside the test's own. Every world but the `unseen` ones was tuned on.

## What is left

- `pockets` is still over-corrected by 2.3 SE, `steps` and `blind-6` by about 1.4, and the median world by 0.3. Their intervals cover.
- At 60M rows, the floor for signs that cancel sets the width of most easy worlds. It is there for `blind-4`, whose bias has the other sign.
