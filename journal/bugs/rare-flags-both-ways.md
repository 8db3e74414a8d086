# Rare flags that point both ways: tried, and not mended

**Found by** the fixer of [their count](count-of-rare-flags.md), which left it open.

**How it shows.** Thirty flags, each with two patients at a site of 200, add 1.5 to both log odds or take it off. With no effect, 40 sites give 0.041, which is four standard errors, and none of 8 intervals covers.
At 160 sites it is eight standard errors. There is no allowance, since the test of residuals takes the linear terms as fitted.

**Cause.** No site may send such a flag's sums, and its own coefficient is shrunk most of the way to nothing.

**What we tried.** A wider prior. Then we moved each patient's predicted outcomes by the mean residual of the site's other patients with the same flag, which is not shrunk.

| | Bias, two patients a flag | Six | With 30 idle flags |
|---|--:|--:|---|
| As it is | 0.041 | 0.081 | |
| A tuned prior of 2 | 0.039 | 0.057 | 1.15 times as wide |
| A fixed prior of 2.5 | 0.031 | -0.003 | 1.44 times as wide |
| Others' residuals, by the patient's rarest flag | 0.013 | 0.040 | 1.2 times as wide |
| By all of the patient's flags | 0.015 | 0.030 | 1.13 times as wide, with estimates that vary by 0.036 for a standard error of 0.033 |
| The same, with no coefficients for the flags, and solved for the site's effect | 0.011 | 0.046 | 1.12 times as wide |

Each figure is from 4 to 64 draws. The last covered in 7 of 8 draws with two patients a flag.

We kept none. Each widens every small study with rare flags, and still misses. A patient who is alone with a flag cannot be compared with anyone. Sharing residuals also lets one outcome count up to three times,
for a patient whom an analyst picks with derived flags, and the noise does not follow that.

**Not tried.** The sum of those moves could be sent as evidence, and only widen the interval. By our arithmetic its noise would be over a standard error at a share of 0.03.

**Test.** `test_open_biases.py::test_rare_flags_that_point_both_ways_are_adjusted_for`.
