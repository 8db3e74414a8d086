# Rare flags that point both ways: allowed for, but not adjusted for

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

**Fix, for the interval.** The coordinator can tell which flags were left out: most patients' sites withhold their balance, and the shared models have next to no coefficient for them. A flag's bias is its gap between the arms
times its effect on the outcome. Table 1 bounds the summed gaps, through its noise, and the allowance takes each flag to move the outcome by 0.35 standard deviations (`unadjusted_flags.py`). That figure was chosen on the first two worlds below.

Eight draws each, with no effect. Each cell has the figure before, and then after.

| Flags | Sites | Bias | Covered | Half-width |
|---|---|--:|--:|--:|
| 30 of 1%, both ways | 40 of 200 | 0.041 | 0, 8 | 0.020, 0.060 |
| 30 of 3%, both ways | 20 of 200 | 0.080 | 0, 8 | 0.031, 0.151 |
| 30 of 1% that do nothing | 20 of 200 | -0.005 | 8, 8 | 0.026, 0.059 |
| Five of 2%, each adding 0.5 | 10 of 300 | 0.008 | 8, 8 | 0.037, 0.042 |
| Ten of 1% to 20%, each adding 0.5 | 10 of 200 | -0.006 | 8, 8 | 0.051, 0.063 |
| | 10 of 450 | -0.013 | 8, 8 | 0.033, 0.037 |
| | 3 of 2,000 | -0.005 | 7, 7 | 0.023, 0.023 |

**Cost.** Small sites with a usual list of conditions have intervals 1.1 to 1.25 times as wide, and with 30 idle rare flags 2.3 times. Table 1's noise at such sites is twice a confounding flag's gap, so the idle ones look the same.

**What is left.** The estimate is as far off centre as it was. The rare levels of a category with more than two are not counted.

**Tests.** `test_unadjusted_flags.py`. For the estimate, `test_open_biases.py::test_rare_flags_that_point_both_ways_are_adjusted_for` is expected to fail.
