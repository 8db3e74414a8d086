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
  standard deviations gave 10. We did not find why. Such sites keep the old scale.

**Test.** `test_main_effects.py::test_skewed_confounders_that_act_linearly_leave_little_bias`.

**Cost.** A site encodes a skewed covariate twice, and may store two more bytes a row for it.

**Open.** With larger sites, 1 to 3 SE stay: `test_open_biases.py`.
