# What the budget missed, and a screen that lasts

It follows [more noise](budget-for-small-hospitals.md). No change here lowers a charge or raises a limit.

## Closed

| Undercharge | Fix | Test |
|---|---|---|
| K30: studies that differ by one of a patient's rows | Where patients have repeats, each regression runs again with rows as its units. A row weighs one over the group's mean rows, which is what the noise hides | `test_repeated_rows.py` |
| A compiled cohort with `episodes = "all"` numbered its patients by row, so two cohorts' patients did not match. I found it by reading, while mending K30 | Patients are numbered by their first rows | The same |
| K6: a study's `noise` lowered the charge for its fitting rounds, which did not get it | They get it. To charge them in full would have made `noise` useless in an OMOP study | `test_fitting_rounds_have_the_noise_that_they_are_charged_for` |
| The account's counts were free. A set padded with an unused concept draws their noise afresh | Each distinct draw is charged to the concepts that it counts. It takes 100 studies or more to matter, so nothing is read before then | `test_the_account_cannot_count_a_concept_without_end` |
| [The stated rows](bugs/raised-noise-miscounts-rows.md) | No noise lowers their charge | `test_no_noise_lowers_the_charge_for_the_stated_rows` |

For K30 I first thought of weighing each patient by her rows, in one regression. That misses two studies which swap one of her rows for another.

## Left open: the totals of the large-scale models

With fewer steps, they now tell a coordinator 7.5 of the median patient, where they told 12.4. The charge is 2.

| Option | Result |
|---|---|
| Charge 12 | The week's first seed, at 30 patients an arm, sat out of 63 studies for 19, and had the most noise on outcomes in 33 for 2. By arithmetic, one analyst's second study would stop wherever a washout differs by one patient |
| One draw of noise for all the steps | Their differences would then have none |
| More noise in the early steps | Not built. A fit now stops when it converges, so no step is known to be early. The count and the tally alone are most of the charge |

Analysts see only the tally's shares and the last coefficients. **There is still no reader for the coefficients,** so it is not known whether 2 covers them. They cannot tell more than the totals do.

## A screen

One analyst's own limit was shared out only from her 32nd study, so that a short series keeps the digests of its single studies. In a screen the first pairs all have one drug, and spent its patients' budget before then.
A task now says how many studies its series has, and one of 32 or more is shared out from the first. A reader gains nothing, since he could already send 31 idle studies first.

| A screen of 130 outcomes, at 20,000 people | Sat out before | Now |
|---|--:|--:|
| 66 pairs | 8 | 0 |
| 231 pairs | 75 | 75 |

**So it does nothing for the large screen.** Its first 31 pairs are of the commonest drugs, and needed no noise. My guess is that one study at the usual noise costs about a whole budget for a patient whom only that pair leaves out, and no later noise repays it.
A least multiple for every study of a long screen would be the next trial, since `noise = 2` left 17. It would also depend on no earlier study.

A check in that screen took 1.8 to 2.9 core-seconds on a busy machine, for a goal of 0.5. Half was the search for structural zeros, which read the same tests for each of 260 columns. They are now read once, and I did not time that.

## The week

| Patients an arm | Sat out, of about 244, on seeds 1 to 3 | Before | A check, in core-seconds |
|---|--:|--:|--:|
| 30 | 19, 18, 90 | 16, 17, 90 | 0.10 to 0.16 |
| 300 | 0, 0, 1 | The same | 0.27 to 0.30 |

The third seed is still lost to two early studies with the usual noise. I weighed three ways to foresee that, and built none.

| Way | Why not |
|---|---|
| More noise whenever a rule removes a handful | The result says that noise was raised, so one study would tell whether the rule removed anybody |
| More noise from the first study, for any small cohort | Its digest would not depend on earlier studies. But every network with one small hospital would always have coarser models |
| Noise on all but the outcomes that grows with the network's cohort | The most promising, since it is nearly free in a large network and needs no history. It changes every large study's bytes, and the promise that a count is good to three patients |

So a digest still depends on earlier studies once a site raises its noise, and the result says so.
