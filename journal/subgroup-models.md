# Subgroups get models that know them

**The problem** (W67). A subgroup whose column is no covariate was scored with weights, outcome models and models of censoring that knew nothing of it.
Three patches at the sites each left another gap: [scaling](bugs/subgroup-column-is-not-adjusted.md), [a refit on indices](bugs/subgroup-tied-to-covariate-stays-confounded.md), and [one on every line](bugs/subgroup-with-own-confounder-misses.md).

| Option | Verdict |
|---|---|
| Refit at each site ([kept here](paths/subgroup-refits/subgroup_weights.py)) | At 25 sites of 400 it was 5.7 standard errors off, and 15 where the column predicts censoring. A contrast with a seldom treated rest averaged 0.84 for 0 |
| Add the indicators to the study's covariates | Not built. It is the least code, but a subgroup would then change the headline and every secondary outcome. One by dose would ruin them. It would also give a column a role that a policy may not allow |
| **Run the learner a second time, with the indicators** | Chosen. The second models score those subgroups, the rest that they are compared with, and the profiles that give their columns |
| One run for each subgroup | Not built at first, for its rounds and its privacy. [It came later](models-for-each-subgroup-column.md), and removed the last two costs below for other subgroups |

The second run is the same code as the first, so it has the search for interactions, the balancing, censoring, missing outcomes and bridges. Score also carries the whole cohort's means, tails and evidence of bias under those models.
So the combiner can see whether the indicators move the headline. If they clearly do, the data cannot tell a confounder from a consequence of treatment, so the estimate stays and the interval spans both.

**Trials** (`python -m benchmarks.accuracy.subgroups --sites 3`). Cells are the subgroup's coverage and median width.

| The column | 900 rows, 40 draws: 0.5.0 | Now | 9,000 rows, 20 draws: 0.5.0 | Now |
|---|--:|--:|--:|--:|
| Does nothing | 100%, 0.579 | 100%, 0.567 | 100%, 0.167 | 100%, 0.166 |
| Predicts the outcome | 100%, 0.829 | 100%, 0.804 | 100%, 0.235 | 100%, 0.177 |
| Predicts only treatment, by odds of 2.7 | 98%, 0.643 | 100%, 0.698 | 95%, 0.169 | 95%, 0.187 |
| Confounds | 2%, 1.090 | 92%, 1.143 | 0%, 0.229 | 95%, 0.224 |
| Has its own confounder | 65%, 0.857 | 98%, 0.887 | 0%, 0.260 | 95%, 0.199 |
| Leaves a seldom treated rest (the contrast) | withheld | withheld | 0%, 0.605 | 100%, 0.659 |
| Predicts censoring | 80%, 0.268 | 100%, 0.303 | 0%, 0.082 | 90%, 0.091 |
| Predicts missing outcomes | 42%, 0.897 | 100%, 0.927 | 0%, 0.249 | 100%, 0.223 |
| Ends follow-up before the horizon | 80%, 0.223 | 90%, 0.298 | 90%, 0.066 | 100%, 1.183 |

In the last world 0.5.0 covers only because the hazard is constant. With a late harm it was wrong, so such a subgroup now gets the headline's bound for short follow-up. At 900 rows the noise hides that follow-up stops.
With about 32 treated patients in the rest, the contrast covered 179 of 189 draws, and its mean was -0.006.

**What failed.** I had decided to put every indicator in. A subgroup of treated patients alone then made the other subgroups and the curves seven times as wide.
Its slope in the model of treatment found it in eight of nine sizes. In the largest, learned terms took most of that slope. The Census's counts find it there, and are too rough in a small study, so `planning/barred_subgroups.py` uses both.

My first test of a clear move allowed about one standard error. That gave false alarms where one reading was far more precise than the other, so it now takes three times the root of the gap in their variances, if that is more.

**What it costs.**

- Such a study takes up to twice as long, or three times if a subgroup is barred. Other studies have the same requests as before.
- It costs more of a privacy budget, so a series of them has a quarter more `noise`.
- A column that predicts only treatment widens its subgroup by a tenth, and [other such subgroups too](bugs/seldom-treated-subgroup-widens-the-others.md).
- A subgroup by something that follows treatment, but occurs in both arms, [moves the other such subgroups](bugs/later-subgroup-spoils-the-others.md), whose intervals span that.

**Two tests were replaced after they failed with this change.**

- `test_a_results_curve_along_a_modifier_agrees_with_predict` gave 0.048, for a limit of 0.045. Up to 0.036 of that is the chance mean of the other modifier in its fixed rows. It now allows for that mean, and its limit is 0.04.
- `test_its_contrast_with_a_seldom_treated_rest_is_covered` allowed one miss in twelve draws, which a calibrated interval fails one time in nine. It has 36 draws, of which seven eighths must cover, and it now limits the bias too.
