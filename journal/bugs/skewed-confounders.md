# Very skewed confounders left several standard errors of bias

**Found by** the project's own trials of [the encoding](../encoding.md), which put it at about one standard error (SE). At many small sites it was up to seven.

**Cause.** A skewed number also enters the models on its own scale. That was read back from its code, and held within eight standard deviations. The codes end soon after the last quantile
that a small site may send, so a log-normal tail was cut off, and nobody adjusted for it.

**Fix.** Where every site has under 10,000 rows, the own scale is made from the value itself, and reaches 16 standard deviations.

Four log-normal labs act linearly on a continuous outcome. Each cell is the mean distance from an oracle's estimate in its SE, before and after, over 8 to 20 new draws.

| Rows, and sites | All four confound strongly | Mildly | One confounds |
|---|--:|--:|--:|
| 1,200 at 3 | 1.6, 0.2 | 1.2, 0.5 | 0.7, 0.5 |
| 4,800 at 12 | 2.5, 0.5 | 3.6, 1.1 | 1.8, 0.6 |
| 28,000 at 3 | 0.2, 0.1 | 1.0, 0.3 | 0.8, 0.1 |
| 48,000 at 60 | 4.5, 0.9 | 7.3, 1.5 | 4.9, 2.2 |
| 200,000 at 25 | 1.0, 1.2 | 2.9, 2.1 | 2.1, 0.6 |

Intervals are mostly narrower. They covered in 187 of those 192 draws before, and in 188 after. Labs that act through their logs are as they were.

**What failed.**

- A reach of 16 or 32 from the codes gained little, since the codes end first. A reach of 32 from the values was too coarse in 8 bits.
- At four sites of 100,000 the longer reach was worse: 4.2 SE from 0.9, and 3 of 12 draws missed. Moving the centre to gain reach with no loss of resolution gave 6.0, and freeing the labels from their limit of six
  standard deviations gave 10. The next section has the cause.

**Test.** `test_main_effects.py::test_skewed_confounders_that_act_linearly_leave_little_bias`.

**Cost.** A site encodes a skewed covariate twice, and may store two more bytes a row for it.

## Larger sites

They kept 1 to 3 SE. At 2.4M rows, where no covariate had its own scale, it was 6, and both draws missed.

**Cause.** We split the bias by each patient's highest lab. Nearly all of it came from those past the end of the scale, and 0.1 SE or less from rounding to 8 bits.
Also, the Map and Fit rounds hold labels within six standard deviations, and the search learned that limit as a shape.

**Fix.** With a continuous outcome and a site of 3,500 rows, a covariate whose outermost quantile is 5.5 standard deviations out gets a second column: what lies beyond 4, up to 68.
It has a line under a wide prior, and no other term. Patients beyond 8 are left out of the Map and Fit rounds, and a site's own fit has them all.

| Rows, and sites | Draws | Bias before, SE | After | Covered before | After |
|---|--:|--:|--:|--:|--:|
| 60,000 at 3 | 5, then 4 | 0.7 | 0.1 | 5 | 4 |
| 200,000 at 3 | 5, then 4 | 1.4 | 0.3 | 4 | 4 |
| 200,000 at 25 | 5, then 4 | 1.8 | -0.1 | 4 | 4 |
| 400,000 at 4, mildly | 5, then 4 | 2.0 | 0.4 | 4 | 4 |
| 2.4M at 3, mildly | 2 | 6.0 | 0.3 | 0 | 2 |
| 200,000 at 3, through their logs | 4 | 0.0 | 0.1 | 4 | 4 |

**What failed.**

- The tail as one more number left about 0.8 SE. Its cosines and learned terms went wild far out.
- With only a line, but with every patient in the Fit rounds, 25 sites kept 0.7 to 1.2 SE.
- A tail from 8 standard deviations is too rare for a site of 8,000 rows to send. One from 2 was worse than none at sites of 400 and 800 rows.

**Test.** `test_main_effects.py::test_a_skewed_confounder_leaves_little_bias_in_a_large_study`. The test of small studies had passed by luck: one draw varies by 0.6 to 1.1 SE, and it held the mean of four to 0.5.
It now takes 48 with the same limit, and their mean was 0.3 with no noise and 0.2 with it.

**Cost.** One more column for each such covariate, and two in a study of over 2M rows. The width went from 1.7 to 2.6 times the oracle's at 25 sites, and from 2.4 to 5.3 at 2.4M rows. In the other rows it fell, or stayed.

Where every site had under 3,500 rows, up to three SE stayed, [until they got tails too](tail-shrunk-at-small-sites.md).
