# Many idle rare flags widen the headline: still open, but no longer unexplained

Found by a model tester of the last fixes to estimates. Scripts: `many_flags_lose_bias_warning` and `rare_flags_blow_up_continuous`. The second still fails.

**How it shows.** With 150 rare flags at five sites of 2,000, the headline is 2.7 times as wide as with no [allowance for them](rare-flags-both-ways.md). Nothing said why.

**Cause.** Table 1 is the only evidence of those flags' gaps, and its noise there has a hundred times the variance of sampling. So the bound is nearly the flags' whole share, whatever they do.

**What we tried.** The bound with no standard error added, and no allowance at all. Each cell has the share of draws that cover, and the half-width.

| Flags | Sites | Draws | As it is | No standard error | None |
|---|---|--:|--:|--:|--:|
| 100 of 0.2%, idle | 5 of 2,000 | 16 | 100%, 0.053 | 100%, 0.037 | 100%, 0.028 |
| 30 of 1.5%, idle | 8 of 400 | 16 | 100%, 0.092 | 100%, 0.061 | 100%, 0.049 |
| 30 of 1.5%, confounding both ways | 8 of 400 | 16 | 100%, 0.108 | 100%, 0.089 | 69%, 0.057 |
| 30 of 1%, both ways | 40 of 200 | 40 | 95%, 0.057 | 50%, 0.039 | 0%, 0.020 |
| 30 of 3%, both ways | 20 of 200 | 40 | 98%, 0.141 | 88%, 0.119 | 0%, 0.031 |

Both lose coverage, so we kept neither. Sites could send a test of whether those flags predict the treatment, but that is a new release with its own noise, and we did not try it.

**What changed.** A warning gives the allowance if it is over two standard errors, and says how to narrow it.

**Tests.** `test_a_warning_says_when_rare_flags_are_what_widens_the_interval`. `test_open_costs.py::test_many_idle_rare_flags_widen_an_interval_by_under_a_half` is expected to fail.
