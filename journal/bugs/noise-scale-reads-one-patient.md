# The size of the noise told of one patient

**Found by** a model tester of the release guards, with `noise_scale_reads_one_patient`. With the outcome `on_drug + 2 * hiv * (bed = N)`, the standard error was 15 times larger if that patient had HIV: 16 of 16 right.

**The cause.** Top-coding judged distance from the median, but the noise followed the residuals. A stored column leaked in the same way under a cohort such as `hiv = 0 OR bed = N`.

**The fix.** The fence is *fixed* if too few patients differ from the median, or if the question could aim the outcome (`shaped_outcomes.py`). Its reach comes from interval arithmetic on whole columns, cut to what the bulk's tail
makes likely. The noise is scaled to that reach, and the models are fitted to blurred labels within the bulk. Sums of short products, such as `ward + theatre`, count as stored columns. The script now gets 8 of 16.

**What was rejected.** Top-coding residuals at the 15th largest takes about 4% off a log-normal mean. A floor at the bulk's reach still lets a spike of three times that show. A fixed bound for every formula would be the whole table's, and ruin narrow cohorts.

**The cost.** Half-widths over 60 draws, with the share of intervals that cover:

| Outcome | Sites | 0.3.0 | Now |
|---|---|--:|--:|
| A stored cost that 3% have | 12 of 200 | 264 (95%) | 431 (98%) |
| The same, through `GREATEST` | 12 of 200 | 86 (5%) | 440 (100%) |
| Normal, through `GREATEST` | 12 of 200 | 0.19 (93%) | 0.51 (100%) |
| | 2 of 3,000 | 0.11 (90%) | 0.15 (98%) |
| Log-normal, through `GREATEST` | 12 of 200 | 0.30 (98%) | 0.63 (98%) |
| | 2 of 3,000 | 0.15 (98%) | 0.22 (95%) |

**Test:** `test_the_size_of_the_noise_does_not_show_one_patient`.
