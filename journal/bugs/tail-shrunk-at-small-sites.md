# A skewed confounder's tail was not adjusted for at small sites

**Found by** the fixer of [skewed confounders](skewed-confounders.md), which left it open.

**How it showed.** Four log-normal labs left 3.0 standard errors (SE) of bias at 40 sites of 3,400 rows. Nearly all of it came from the patients past the end of the scale.

**Cause.** Only a study with a site of 3,500 rows had tails, since they had made smaller ones worse. That had two causes.

- A site's correction tuned the tail's line with the other main effects, where a coefficient counts for at most 3. This one is nearer 30, so it was shrunk.
- A small site withholds the tail's sums, but its patients in the tail stayed in the Fit rounds. The other terms bent to follow them.

**Fix.** The line keeps its wide prior. A site under 3,500 rows leaves the whole tail out of the Map and Fit rounds, and fits it by itself. Where every site is so small, a quantile 4 standard deviations out is enough for a tail.

Each cell is before and after, over 4 to 16 draws, in an oracle's SE and width.

| Sites, and rows each | Bias | Width |
|---|--:|--:|
| 40 of 3,400 | 3.0, 0.6 | 2.9, 1.4 |
| 20 of 800 | 1.3, 0.6 | 1.9, 1.1 |
| 20 of 800, with an outcome eight times as noisy | 0.2, 0.4 | 1.4, 1.0 |
| 12 of 400 | 0.9, 0.6 | 1.9, 1.6 |
| 12 of 400, through the labs' logs | 0.1, 0.1 | 1.8, 1.9 |
| 12 of 8,000 | 0.3, 0.3 | 1.9, 1.3 |
| 20 of 150 | 1.3, 1.3 | 4.0, 4.0 |

**What failed.** Tails with neither cause mended left 2.9 SE at 30 sites of 1,500, where there had been 1.5. With only the second mended it was 2.7.
A tail for every skewed number raised the last row to 2.3. Leaving the whole tail out at large sites too raised their bias from 0.35 to 0.7.
We guessed that the pooled search's one dispersion played a part, but this outcome's variance is even.

**Test.** `test_main_effects.py::test_a_skewed_confounder_leaves_little_bias_at_many_small_sites`. It was one draw, held to 0.5 SE, and passed by luck: 16 draws ran from -1.2 to 1.3, with a mean of 0.3, and 4 were past the limit.
It now holds the mean of eight to that limit, which is 0.4. That every draw is within it is an expected failure in `test_open_biases.py`.

**Cost.** One more column for each such covariate, and 4 to 13% more width where the labs act through their logs.

**Open.** The last row: `test_open_biases.py`.
