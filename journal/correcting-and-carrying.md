# Correcting for a lacking covariate, and carrying an effect to a site's own baseline

## The problem

In 0.5.0 a site was kept whole or dropped. A bias from a lacking covariate stayed in the estimate, and a replaced site got the effect of a site with the usual risk.
Both need one thing that was missing: what some sites imply for other patients at their own baseline, and how sure that is. `combining/totals/carrying.py` and `baselines.py` now give it.

## Correcting

| Option | Verdict |
|---|---|
| Have the measuring sites leave the column out, as 0.4.0 did | It allows for a proxy, which made-up patients cannot. But it needs new sums from each site, and a charge on its budget. Not built |
| Move the lacking sites' sums | Every part of the layout would need its own rule. Not built |
| **Move each stated estimate by the posterior mean of its bias, and leave the interval** | One field of `Contrast`. A figure that ignored it would still cover |

The move is at most four times the foreseen bias, so a harmless lab cannot absorb a true difference. For an outcome with no shared model, the part of the gap that baselines could explain is not corrected.
Where the lab was never ordered, the move is only noise: the error rises from 0.96 to 1.07, and from 1.07 to 1.44 if the sites also differ.

**When to set sites aside.** I tried a least probability of 0.8 and of two thirds. Sound sites were set aside in 9 and 14 of the 400 never-ordered studies below, against 17 in 0.5.0, and coverage was the same.
The network of the restored test T2 has probabilities of 0.80 to 0.92 over ten draws of its noise, so 0.8 would decide it by chance. I chose two thirds.

**A prior on the spread between sites,** in proportion to the effect, was meant to protect sound sites that differ. In `varied-never-ordered` the same 7% of 80 studies, and 15% of 40 others, set some aside with it and without. It is in `paths/prior_on_the_spread.patch`.

**A bias that is far smaller than foreseen is still not covered.** In a normal model with seven eighths of the rows lacking and 19 standard errors foreseen, a true bias of a fifth of that is covered in 70%.
Allowing in full from a probability of 0.25, 0.15 or 0.10, and not 0.35, gives 79, 90 and 95%. But the width where there is no bias goes from 1.60 to 1.83, 2.29 and 2.69. So that was left. A foreseen bias that allowed for proxies would help.

## Carrying

Sites of one risk cannot show whether a difference or a ratio carries over. The estimate then takes the odds ratio, and the interval spans every scale that is not ruled out.
That costs accuracy where the difference is what they share: see `difference-swapped`. Intervals beside a replaced high-risk site are wider than before, since they now reach the truth.

## Results

These are worlds of `benchmarks.accuracy.hospitals`, on 100 draws from seed 700,000. The design was worked out on seeds from 0. Each cell has 0.5.0's combiner and then this one, on the same summaries.
Those come from a fit that already compared sites only on the terms that they share, which flatters 0.5.0 where one site has a lab. Errors and widths are over the oracle's. 0.4.0 was not run.

The worlds marked as new were written after the design. Two changes followed from their first 20 draws: the spread of policies excuses only a refusal, and sites are not set aside for a gap against the foreseen bias.

With sound sites:

| World | Covers, % | Error | Width | A sound site is left out or replaced, % | One lies apart, % |
|---|---|---|---|---|---|
| `dearer` | 97, 96 | 10.68, 1.12 | 4.31, 1.19 | 80, 0 | 23, 2 |
| `never-ordered` | 96, 96 | 0.96, 1.07 | 1.22, 1.22 | 0, 0 | 1, 1 |
| `never-ordered-but-one` | 96, 99 | 1.64, 1.49 | 2.50, 2.22 | 1, 0 | 0, 0 |
| `prices` (new) | 95, 95 | 1.58, 1.14 | 1.52, 1.21 | 3, 0 | 18, 5 |
| `riskier` | 99, 99 | 0.99, 0.99 | 1.03, 1.04 | 0, 0 | 1, 1 |
| `riskier-never-ordered` | 98, 98 | 1.05, 1.22 | 1.48, 1.48 | 9, 3 | 0, 0 |
| `sound` | 97, 97 | 0.94, 0.94 | 1.03, 1.03 | 0, 0 | 1, 1 |
| `sound-3` | 96, 96 | 0.93, 0.93 | 1.04, 1.04 | 0, 0 | 0, 0 |
| `varied` | 97, 97 | 0.96, 0.96 | 1.09, 1.09 | 1, 1 | 9, 9 |
| `varied-120` | 97, 97 | 0.97, 0.97 | 1.04, 1.04 | 0, 0 | 7, 7 |
| `varied-3` | 97, 97 | 1.07, 1.07 | 1.34, 1.37 | 0, 0 | 25, 25 |
| `varied-4` | 91, 91 | 1.09, 1.09 | 1.37, 1.39 | 0, 0 | 26, 26 |
| `varied-never-ordered` (new) | 98, 98 | 1.07, 1.44 | 1.96, 1.94 | 7, 11 | 7, 8 |

With faulty sites:

| World | Covers, % | Error | Width | A sound site is left out or replaced, % | One lies apart, % |
|---|---|---|---|---|---|
| `dearer-left-out` (new) | 88, 99 | 2.31, 1.66 | 1.58, 2.04 | 0, 0 | 0, 0 |
| `dearer-swapped` | 7, 99 | 11.32, 1.14 | 9.14, 12.08 | 0, 0 | 5, 0 |
| `difference-swapped` (new) | 97, 100 | 1.85, 2.37 | 2.33, 3.02 | 0, 0 | 0, 0 |
| `left-out` | 92, 93 | 1.80, 1.39 | 1.33, 1.31 | 0, 0 | 0, 0 |
| `left-out-but-one` | 96, 95 | 5.68, 3.97 | 4.11, 4.10 | 0, 0 | 0, 0 |
| `left-out-but-one-proxy` | 89, 93 | 6.94, 4.62 | 4.28, 4.15 | 0, 0 | 0, 0 |
| `left-out-but-one-small` | 92, 93 | 27.27, 21.81 | 16.16, 19.25 | 0, 0 | 0, 0 |
| `left-out-mostly` | 96, 96 | 3.22, 2.17 | 2.50, 2.40 | 0, 0 | 0, 0 |
| `left-out-proxy` | 93, 90 | 1.73, 1.43 | 1.48, 1.47 | 0, 0 | 1, 1 |
| `left-out-weak` | 98, 98 | 1.32, 1.16 | 1.30, 1.30 | 0, 0 | 0, 0 |
| `lost-events` | 100, 100 | 1.45, 1.43 | 2.51, 2.67 | 0, 0 | 1, 1 |
| `ratio-swapped` (new) | 16, 97 | 4.58, 1.76 | 4.85, 6.26 | 0, 0 | 1, 1 |
| `riskier-left-out` | 60, 96 | 5.42, 1.53 | 1.69, 2.06 | 0, 0 | 0, 0 |
| `riskier-lost-events` | 100, 100 | 5.90, 2.31 | 5.14, 5.34 | 0, 0 | 0, 0 |
| `riskier-no-effect` (new) | 39, 84 | 4.53, 4.14 | 1.91, 2.81 | 0, 0 | 0, 0 |
| `riskier-swapped` | 8, 100 | 6.50, 1.52 | 5.08, 7.43 | 0, 0 | 0, 0 |
| `risks-half-recorded` | 62, 62 | 2.09, 2.09 | 0.99, 0.99 | 0, 0 | 0, 0 |
| `risks-lost-events` | 90, 91 | 1.58, 1.54 | 1.73, 1.80 | 0, 0 | 0, 0 |
| `risks-no-effect` | 90, 97 | 1.68, 1.28 | 1.98, 2.13 | 0, 0 | 0, 0 |
| `risks-swapped` | 89, 100 | 1.95, 1.16 | 3.46, 3.71 | 0, 0 | 0, 0 |
| `safer-left-out` (new) | 94, 99 | 1.82, 1.26 | 1.66, 1.71 | 0, 0 | 0, 0 |
| `safer-swapped` | 100, 100 | 4.69, 1.14 | 4.29, 4.44 | 0, 0 | 0, 0 |
| `swapped` | 100, 100 | 1.27, 1.27 | 3.88, 3.94 | 0, 0 | 1, 1 |
| `swapped-2` | 95, 97 | 6.22, 6.22 | 4.56, 4.64 | 0, 0 | 100, 100 |
| `swapped-3` | 97, 97 | 1.33, 1.33 | 1.53, 1.53 | 0, 0 | 8, 8 |
| `swapped-tiny` | 88, 88 | 1.29, 1.29 | 1.04, 1.04 | 0, 0 | 0, 0 |
| `varied-left-out` (new) | 89, 89 | 3.07, 2.19 | 1.84, 1.77 | 0, 0 | 6, 7 |
| `varied-swapped` (new) | 96, 97 | 3.47, 3.49 | 3.67, 3.76 | 0, 0 | 2, 2 |

Four worlds still cover under 90%.

- `risks-half-recorded` has the same rows as a sound site with half the risk and the same risk ratio, so pooling them would tell no more.
- `riskier-no-effect` has a fault that is not found in 14% of draws. [One model of each site](one-model-of-a-site.md) did little better.
- In `swapped-tiny` the faulty sites are too small to give an effect of their own.
- In `varied-left-out` the bias is no larger than the sites' true differences.

Among sites that truly differ, one still lies apart in 7 to 26% of studies.
