# Tests that rested on one draw of the noise

## The problem

In a study by site, the noise is seeded by the request's bytes. Those changed after 0.4.0, so every test drew new noise. At the same time
a continuous outcome's noise came to follow [public bounds](outcome-bounds.md). Ten tests then failed, and one draw could not tell
bad luck from a worse system.

So each quantity was measured over many draws, on this version and on 0.4.0. A draw is a new `Limits.secret` on the same rows
(`redrawn` in `tests/worlds/wards.py`), or a new study `seed` where that is said. A network is a new set of rows. No limit was raised, and no source was changed.

## Worse than 0.4.0

Each has a continuous outcome. Each limit is kept, in a strict expected failure. The rest of each test still has to pass.

| Test | Quantity and limit | Sample | 0.4.0 | Now |
|---|---|---|---|---|
| `test_small_worlds`, a subgroup with overlap | Width, 0.04 | 30 draws | Median 0.0396 | 0.0423 |
| `test_modifier_levels`, a hidden level | Least width of another curve, 0.45 | 30 draws for each level | Medians 0.36 and 0.38 | 0.58 and 0.54 |
| `test_fourier`, a quick sinusoid | Gap between the curve and `predict`, 0.06 | 60 draws | Mean 0.032, 1 over | 0.041, 9 over |
| `test_main_effects`, many small sites | Distance from the oracle in its standard errors, 0.5 | 12 networks | Mean 0.33, deviation 0.32 | 0.44, 0.83 |

**The hidden level** has 4% of patients with an effect of 6, so the default upper bound is a close call. In six draws it was 6 three times, and 15 or 16 three times.
With the far bound the widths were 0.53 to 1.06. With the near one they were 0.34 twice, and 1.28 once, when 121 patients were counted as cut and the headline widened too.
The intervals for the usual level covered in all 60 draws. The case that still passed had been lucky, so both levels are now in the expected failure.

**The subgroup** passed only about half of its draws in 0.4.0. The expected failure takes the median of nine.

**The sinusoid** passes most draws, so its expected failure holds each of 20 to the limit. By the rates above, 0.4.0 would pass that about seven times in ten.

**At many small sites** the mean is not measurably worse, but the scatter is. The test takes minutes, so it keeps its four networks, and new bytes in the request may make it pass by chance.

The likely cause of the other three is the noise that the bounds set, but that was not isolated. Less noise would hide patients less well, and [it cured no test of width](outcome-bounds.md#how-much-noise). So there was no small fix.

## The same as 0.4.0

| Test | Quantity and limit | Sample | 0.4.0 | Now | The test now |
|---|---|---|---|---|---|
| `test_site_traits`, unlike sites (43) | Width, 0.35 | 100 draws | Median 0.260, 14 over | 0.264, 15 over | The median of 7 draws; an expected failure for each of 40 |
| `test_main_effects`, one patient a site | Error in standard errors, 2 | 24 seeds | Mean 1.44 | 1.52 | The mean of 8 seeds |
| `test_main_effects`, linear confounders with noise | Distance from the oracle, 0.5 | 96 networks | Mean 0.28 (error 0.05) | 0.36 (0.09) | 96 networks, not 24 |
| `test_lacking_kinds`, riskier | The whole network's range covers when the site is set aside | 40 networks | 6 of 9 | 6 of 9 | That one assertion is an expected failure over 60 networks |
| `test_open_biases`, costs that are mostly zero | Widest curve over the median, 2 | 30 networks | 1 over | 1 over | The expected failure looks at up to 100 networks, not 5 |
| `test_coverage`, costs | Coverage, 91% | 600 networks | 96.7% | 94.8% | Unchanged, since it passes |

A pass here hides four things.

- With flags that one patient a site has, the bias is real in both versions. Over 40 networks it is 2.0 standard errors in 0.4.0 and 1.8 now, and 34 and 31 intervals cover. The test's own network is a mild one.
- With linear confounders the mean is the same, but the deviation between networks doubled, from 0.44 to 0.87. That is why 24 were too few.
- On the riskier test's own rows, the range covered in 4 of the 4 seeds that set the site aside in 0.4.0, and in 4 of 8 now. The truth lies at its end. The range assumes a site like the others, and this one is not.
- With skewed costs at one site of 500, the bounds halve the median interval (its reach goes from 1.32 to 0.61), but the mean error goes from 0.00 to -0.15, on an effect of about 0.57.

## Not a matter of noise

`test_misfit` asked the live `combine` for method 3, which is now frozen and cannot read today's requests. Release 0.4.0 ran the same three studies, and
`tests/fixtures/small_studies-0.4.0.zip` holds their requests and summaries. The frozen method meets the same assertions on them.
