# A lacking covariate, among sites that truly differ

## The problem

Where sites' effects vary, those that never order a lab often differ from the rest by chance. They were [set aside, or corrected for a bias that they did not have](bugs/differing-sites-set-aside.md), more than in 0.5.0.

## The options

The first three worlds are those of `benchmarks.accuracy.hospitals`. In the fourth, seven of eight sites lack a confounder and have its proxy, as in `test_lacking.py`. Errors and widths are over an oracle's.
The options share their summaries. 0.5.0 was run whole, on the same tables, but on only 100 and 60 draws of the last two worlds.

| | `varied-never-ordered`, 300 draws: % with a sound site out, error, width | `riskier-never-ordered`, 40: the same | `varied-left-out`, 160: % covered, error, width | Seven of eight, 160: % covered, error, % set aside |
|---|---|---|---|---|
| 0.5.0 | 8, 1.26, 1.98 | 15, 1.42, 1.41 | 90, 3.05, 1.86 | 88, 6.9, 43 |
| Correcting by the expected bias | 10, 1.55, 1.96 | 3, 1.76, 1.62 | 91, 2.15, 1.81 | 92, 4.1, 75 |
| **The move counts against the spread too, and the correction starts at the prior** | 5, 1.47, 2.02 | 3, 1.42, 1.62 | 92, 2.68, 2.06 | 92, 4.8, 75 |
| The same, with the spread integrated out | 5, 1.46, 2.02 | 3, 1.41, 1.62 | 92, 2.63, 2.02 | 92, 4.8, 74 |

**A wrong guess.** I blamed the spread's estimate, which is often zero by luck. Integrating over it, with a half-Cauchy prior, took the first world from 9% to 8% of 160 draws by itself, and adds nothing to the chosen row. It is in `paths/integrated_spread.patch`.

The smaller correction, with that integration, took the error in those draws from 1.47 to 1.21. Keeping more sites then raised it again. A study that sets them aside is scored only on the patients that remain, so it gets no error from the very draws in which they differ most.

On 100 new draws of the first world, a sound site was out in 7%, as with 0.5.0, and the error was 1.21 against 0.94. A correction that starts at a probability of 75% took that only to 1.14, and raised `varied-left-out`'s from 2.68 to 0.5.0's 3.08. That world covered 94%.

## What it costs

Where the bias is real, less of it is corrected, and sites that stay in widen the interval. In the first world the error is still above 0.5.0's.
