# A discordant site was replaced as if its patients were no sicker

**Found by** a model tester of the estimates, and kept as an expected failure.

**How it showed.** One site of six had sicker patients and counted few of their deaths. It was rightly discordant, but the interval held neither its true effect nor the network's.

**Cause.** The replacement carried the other sites' effect over as a difference, by the modifiers alone. One odds ratio is a larger difference among sicker patients.

**Fix.** Intervals also allow the effect to carry over as a ratio, of odds or of means. The site's risk comes from its Table 1 and never from its own outcomes. It may be
up to 1.5 times as far from the others' as the shared model or their ablations say, over the covariates that are no modifiers (`case_mix.multiples`). No estimate moves.
The headline, subgroups, profiles and the other differences all take the allowance.

Intervals that cover, of four draws at six sites of 60,000, and their mean width:

| The faulty site | Before | After |
|---|--:|--:|
| Sicker, and counts too few | 0, 0.005 | 4, 0.020 |
| Sicker, with swapped arms | 0, 0.016 | 4, 0.030 |
| Healthier, and counts too many | 2, 0.010 | 4, 0.013 |
| Sicker, with costs counted too low | 0, 0.036 | 4, 0.085 |
| Like patients, and counts too few | 4, 0.0057 | 4, 0.0057 |

**Tests.** `test_the_interval_covers_when_a_miscounting_site_has_sicker_patients` and the two after it, in `tests/combining/judging/test_case_mix.py`.

**Cost.** The widths above. Nothing changes where no site is discordant.

**Not changed.** A miscount that happens to give the others' difference in risk is not discordant, so nothing is replaced and the interval can miss.
That was so in 2 of 8 further draws with a sicker site, and in all 4 with a healthier one and a common outcome. The arms' own risks stay those of the agreeing sites.
