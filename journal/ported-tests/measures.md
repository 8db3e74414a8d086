# Tests of estimands, survival and negative controls that were restated or deleted

0.4.0 refused a site whose follow-up stopped short of the horizon. Such a site now counts ([how](../unequal-follow-up.md)), so each test of that refusal
now checks the harm that it guarded against.

| Test | What became of it |
|---|---|
| `test_survival.py`: a site with ten of an arm followed to the horizon is left out | It is included, its `follow_up` check fails, and the headline is near the truth with a standard error under 0.012 |
| `test_survival.py`: short or unrecorded follow-up is never read as no event | The short site's check names the horizon, in place of its refusal. Both arms' risks are within two standard errors of those with whole follow-up |
| `test_follow_up_shapes.py`: a site that stops short is refused (two tests) | One test of both worlds: the site's own interval is over 0.4 wide, and the headline and the treated risk are right. `pooled/test_unequal_follow_up.py` has harder worlds |
| `test_follow_up_shapes.py`: late entrants are bounded if the year is a covariate | They get no bound, which the outside case `index_year_ruins_survival` forbids. The limits on both risks stay, and the effect must now be near the truth in a narrow interval |
| `test_survival.py`: either model may be wrong | The same assertion. It spoils the events' model where that now lives |
| `test_negative_controls.py`: a figure for only some sites says so | The warning no longer has such a figure. The test checks that it quotes the control's own entry |
| `test_repeated_rows.py`: the residual variance | The same limit, read from the opened total |
| `test_open_verdicts.py`: small sites at which nobody has a flag | It passes, and lost its `xfail` |
| `test_monotone.py`: it is the isotonic regression | Deleted with that function. The other test, that no curve or end of its interval falls, is unchanged |
| `test_omissions.py`: a contrast compares the same hospitals | A site with five frail patients now counts in that subgroup. So the site lacks the subgroup's column instead, and both kinds of contrast have the old limit. The second subgroup is no longer everyone, since a subgroup with nobody outside it does not open |
| `test_omissions.py`: a site too small to describe a modifier is listed | It is not left out of anything, and its patients are in the subgroup's exact count |
| `test_messy_data.py`: patients whom nobody treats | It still asks for `'age'`. The other two phrases are those of the new sentence |
| `test_messy_data.py`: the largest site in other units | The standard error varies by about 7% between draws of the noise, so its limit of 10% held by luck. It is now compared without noise, within 5% |
| `pooled/test_studies.py`: few treated at each site | Intervals are not symmetric now. Every draw, and not only the first, must be within three standard errors on the side of the truth. The limit of 0.15 on each width is one of 0.125 on their mean: over 150 other draws, the mean was 0.110 and two passed 0.15 |
| `test_repeated_rows.py`: twenty rows a patient | The stated standard error varies twofold between draws of the noise, at either number of rows. The same limit now applies to the means of ten draws |

`test_open_verdicts.py::test_a_site_with_swapped_arms_is_left_out_or_allowed_for[small]` is unchanged, and fails on some draws of the noise. With three sites of 150 rows, the swapped one was missed in 2 of 24 draws, both of the first seed.
Without noise its covariates run against the others' with z of up to 3.9, and the interval covers. The noise on a small site's open sums takes that under 2. This is a loss from 0.4.0.
