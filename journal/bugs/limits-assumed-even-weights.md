# The limit on a patient assumed even weights

**Found by** [a comparison of widths](../paths/paired_widths.py), in which both 0.5.0 and its successor covered about half the time in one world.

**Cause.** A patient's limit follows the noise, which followed the sampling error of even weights. Where 125 controls stood for 3,875 treated patients, it took about half of their weight. The estimate then rested on the outcome's model, whose error no interval counts.

**Fix.** The Census counts the odds of treatment, and the main outcome's noise and limits grow with each arm's design effect. Cells are bias, stated standard error and coverage, from [`lopsided_arms.py`](../paths/lopsided_arms.py) on 48 to 50 draws.

| Effect on the treated, where 97% are treated | Before | With no limit | With the fix |
|---|---|---|---|
| At one hospital | -0.002, 0.015, 74% | -0.006, 0.035, 98% | -0.006, 0.035, 96% |
| Of those with a flag, who have another effect | 0.040, 0.015, 20% | 0.003, 0.035, 90% | 0.005, 0.034, 90% |

**What failed.** Counting the odds in every study would redraw all noise, which broke at least nine tests. So they are counted only if the log odds vary much. A first threshold of 1, with a second measure that repeated rows misled, broke two tests whose limits it did not change. It is now 2, chosen after seeing that. Giving further outcomes the same room removed a warning that a test requires. The last column predates both changes.

**Every figure now has that room.** At first only the main outcome in the network had it. The plan now carries the counts of the odds, and each measure works out its own design effects, since each has its own limits. A site's own effect takes a second histogram, of the odds over the site's own.
The odds were also counted only by chance where a rare flag decides the treatment, since its share times its squared slope lay at the threshold. A slope b now adds 2 cosh b - 2, which is b squared for a gentle one. Cells are width and coverage from [`heavy_weights.py`](../paths/heavy_weights.py), on 60 draws before and 100 after.

| Flagged | Figure | 0.6.0 | With room |
|---|---|---|---|
| A tenth | Main outcome | 0.140, 83% | 0.140, 95% |
| A tenth | Secondary outcome | 0.098, 63% | 0.126, 96% |
| A tenth | One with about one event in the 24 flagged controls | 0.075, 70% | 0.058, 74% |
| Half | Secondary outcome | 0.128, 93% | 0.140, 97% |
| Half | Three sites' own effects | 58, 58 and 77% | 96, 96 and 95% |

Raising the least noise by the design effect too took the rare outcome to 81%, at 1.24 times the width. It changed no other coverage, and was not kept.
`test_a_null_control_stays_null_where_overlap_is_poor` required the warning that over a tenth of the patients are left out. With room that share is 7.6%, so it now requires that the interval covers, and a steeper world tests the warning.

**Left.** A study in which few patients have extreme odds keeps the old limits. Where such patients have the usual effect, the old interval covered 92%, and one with no limit is 1.4 times as wide. The data cannot tell those two cases apart. The budget does not charge the counts of the odds.

**Test.** `tests/learner/test_uneven_weights.py`. Its cases with a flag failed before the fix.
