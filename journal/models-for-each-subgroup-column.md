# Each subgroup's column gets models of its own (W72)

**The problem.** [One second set of models](subgroup-models.md) had every subgroup's indicator. So a subgroup that follows treatment [moved the others](bugs/later-subgroup-spoils-the-others.md), and a seldom treated one [widened them](bugs/seldom-treated-subgroup-widens-the-others.md).

**The design.** Subgroups that read the same columns, beyond the covariates, are a family. The learner runs for each family, and those models score it. The set with all the indicators stays, for profiles and to see whether the other columns would move a figure. A study with one family is unchanged.

I had rejected this for its rounds and its privacy. But the limits on rounds can apply to each family, and with k families each one's rounds take the root of k times the noise, so that together they tell as much as one run. The scores are doubly robust, and that noise does not show in them.

| Option | Verdict |
|---|---|
| Send the profiles' sums under every set, with shared privacy ([kept here](paths/profiles-for-each-family.patch)) | Built. With six families a profile was 2.1 times as wide at 900 rows, and 1.4 times at 9,000 |
| Ignore the other subgroups altogether | Not built. Where one of them is a true confounder, 0.5.0 shows the result: another subgroup covered 0 of 20 draws |
| **Estimate by the family's models, and span the full set's if that is clearly elsewhere** | Chosen. A profile that gives one family's columns takes the full set's shape, less that move |

**Trials.** Three sites and a binary outcome. Cells are the mean error, coverage and median width.

| World | Figure | 0.5.0 | One set | Now |
|---|---|--:|--:|--:|
| Six idle columns, 900 rows, 32 draws | A subgroup | 0.007, 100%, 0.301 | -0.014, 97%, 0.296 | 0.010, 97%, 0.292 |
| | Its contrast | 0.006, 97%, 0.406 | -0.029, 100%, 0.410 | 0.011, 100%, 0.427 |
| | A profile in it | -0.014, 97%, 0.410 | 0.004, 97%, 0.416 | -0.005, 97%, 0.406 |
| One of six confounds, 9,000 rows, 20 draws | Its subgroup | 0.132, 0%, 0.082 | 0.000, 100%, 0.205 | 0.000, 100%, 0.086 |
| | Its contrast | 0.104, 0%, 0.099 | -0.002, 100%, 0.343 | -0.001, 100%, 0.102 |
| | Another subgroup | 0.070, 0%, 0.072 | 0.002, 100%, 0.136 | 0.071, 100%, 0.136 |

**What it costs.** With two such columns a study took twice as long as with one set, with six four times, and with twenty eight times. From two columns on, a small study's outcome costs 1.66 of a budget, for 1.45.

**What is left.** A profile that gives a subgroup's column still has the weights of a seldom treated subgroup on another. Its expected failure is `test_a_seldom_treated_subgroup_does_not_widen_a_profile_in_another`.
