# Which tests were weakened between 0.3.0 and 0.4.0?

A reviewer who wrote none of the changes read every changed or deleted line of the tests and benchmarks since 0.3.0, and every assertion that was added and then changed.
The old form of most of the estimator's changed tests was run on the new code. A lost check that the code meets is back. One that it does not meet is a strict expected failure, with a line in the README.

**One loosened test hid a bug.** With one of three sites reversed and a sound one late, the late site is refused and the reversed one stays. The test had stopped asking who was refused. The late site [now stays](bugs/two-opposed-sites-judge-a-third.md).

## Weaker, and made strict again

| Test | What was lost | Now |
|---|---|---|
| `test_convergence` | Nine cases of a rare arm, and a cap of 0.12 on a width | Both pass, and are back |
| `test_a_level_that_every_site_hides` | The cap on the width with noise | The median of five draws has the old cap, 0.45. Two of 24 draws exceed it |
| `test_small_worlds` | Caps on the overlap interval with noise, and 0.045 became 0.05 | The median of three draws has the first cap. The interval without noise has 0.045 |
| `test_stroke_trial` | The first draw's width, and the 32nd country | The first is back: 14 seeds gave 1.12 to 1.19, against 1.3. `test_real_data` asks for all 32 without noise |
| `test_disclosure`, `test_messy_data` | Release at exactly 11 patients, and the subgroup that lacks three | 11 is checked without noise. That subgroup must have just the cohort's sums |
| `test_coverage` | Its cap on the width trusted the noise that the code reports | That noise is compared with the noise found. The old cap fails by 0.1% in one of three cases, on a spread that is known to 6% |
| `test_misfit` | Its sites no longer ran a default study | A default study must cover on them. The warning about small studies is still tested for method 3; method 4 allows for the bias instead |
| `confounds_far_more` | The site could be set aside, and the truth then left it out | The old check holds without noise. With noise the site leaves in 2 of 12 draws, and `whole_network` must then cover everyone |
| `written_for_one_patient` | Only mean widths were compared | Also the spreads of widths and estimates, and the mean estimates, over 32 draws |
| `test_survival` | The site with ten of an arm followed was given more | That site must be refused |
| `test_dial` | The list became one of 0.3.0 only | Also a list that has `/signed` |

## Weaker, and not met

| Test | The lost check | Found | Expected failure |
|---|---|---|---|
| `test_a_reversed_outcome_is_found[site_1]` | The reversed site is the one refused | The sound one is, on 3 of 3 seeds: 0.23 (-0.82 to 1.0) for 0.52 | `test_open_verdicts` |
| `test_real_data`, `test_proxies` | A default study is within a standard error of RHC's published figure | -0.89 for -1.26 (0.31), and -1.16 for -1.80 (0.43). The references are linear, and may be the ones that are off | `test_open_costs` |
| `benchmarks/accuracy` | Widths of 1.5 times the oracle's, and 1.3 times RHC's. Coverage of at most 98.5% | 1.8 in a small world, and 2.4. 0.3.0 missed both narrowly. The cap on coverage is not back | `test_open_costs` |
| `test_small_worlds`, `test_rare_long_stays`, and the hidden level | Any one draw of the noise meets the cap | 0.036 to 0.065 in five draws, against 0.045 | `test_open_costs` |
| `test_disclosure`, `test_messy_data`, `test_stroke_trial` | 11 in each arm are enough, with noise | Of 30 subgroups with 11, 16, 19 and 21 an arm, 0, 9, 27 and 30 were released | `test_open_costs` |
| `every_study_ends` | A rule that the true counts meet is met | 80.4% was counted as 78.7% | `test_open_coverage` |
| `test_derived_columns` | A formula cannot make up to ten patients stand out | Ten move the estimate by 8 times its noise. The old fence also [erased real costs](bugs/derived-cost-small-sites.md) | `test_open_holes` |

`test_scheduler` once asked that no thread be idle while two analysts share a site. Since an analyst's long tasks pause together, it asks for one busy thread. That costs only speed, and was left.

## Rightly changed

| Test | What it had pinned |
|---|---|
| `test_coding`, one 9999 | A refusal that one patient decided. A lone code is read as blank, which `test_chosen_patient` checks |
| `test_coding`, a late site | A refusal of sound data |
| `test_lacking` and `test_disclosure`, an empty subgroup | A difference between nobody and one patient |
| `test_fit_cohort`, `test_series` | A small variant's use of the wider study's models. Both now check a large and a small one |
| `test_snapshots`, a repeated name | A refusal of the whole table. `test_unused_columns` has the old input |
| `test_workers` | One count of deaths for all jobs |
| `test_last_word`, `test_old_disk`, `test_old_grants`, `test_hidden_names` | Faults in earlier fixes, each with its own entry in `bugs/` |
| `test_upgrade`, `test_layouts`, `rounds.json` | The numbers of the protocol, the layout and the method |

## As strict, or stricter

`test_embedded`, `test_node`, `test_faults`, `test_release`, `test_pairs`, `test_rough_fit`, `test_main_effects`, `test_profiles`, the flipped bits of a manifest, and the simulator's scenarios and mutants.
`test_noise` exempts only three new entries that name columns. The other changes follow a signature, a message or a harness.

`test_intervals_hold_the_effect_of_patients_whom_one_arm_lacks[band-0]` then failed when a new field in the request redrew its noise. Over 24 draws the median width is 0.043, and 71% are under the limit of 0.05, so a median of five fails about one time in seven. It now takes the median of 15, under the same limit.
