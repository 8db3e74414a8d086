# Which tests were weakened between 0.3.0 and 0.4.0?

Two reviewers in turn, models who wrote none of the changes, read every changed or deleted line of the tests and benchmarks since 0.3.0, and the assertions that were added and then changed.
The old form of most of the estimator's changed tests was run on the new code. Where one draw decided, the second reviewer ran many on both releases. A lost check that the code meets is back. One that it does not meet is a strict expected failure, with a line in the README.

**One loosened test hid a bug.** With one of three sites reversed and a sound one late, the late site was refused and the reversed one stayed. The test had stopped asking who was refused. [That is fixed](bugs/two-opposed-sites-judge-a-third.md), and it asks again.

## Weaker, and made strict again

| Test | What was lost | Now |
|---|---|---|
| `test_convergence` | Nine cases of a rare arm, and a cap of 0.12 on a width | Both pass, and are back |
| `test_a_level_that_every_site_hides`, `test_rare_long_stays` | The cap on the first draw's width | It is back, and the median of five draws must meet it too |
| `test_small_worlds`, separation | The cap on the first draw's overlap interval | It is back, beside the median of three |
| `test_small_worlds`, a lacking arm | 0.045 for one draw became 0.05 for the median of 15, with only five held to the truth | 0.045 for the first draw and the median, 0.07 for every draw, and all are held to the truth |
| The same, `band-0` | Its first draw is now 0.059 | The old test was one lucky draw: of 40, 0.3.0 has 28 under 0.045, and 0.4.0 has 25. The median of 41 must be under it, which 0.3.0 meets |
| A pair of flags among many modifiers | One draw became four of five, with no cap on the width | 18 of 20 must cover, at a median width under 2. It is 19, at 1.8. They cover only by their width: the median estimate is 0.31 for 1. The first draw misses, and is in `test_open_profiles` |
| `test_blank_events`, a blank code | Only competing events were left blank, since the old study is now refused | The old table and limit are back, with `IS NOT NULL AND`. The refusal is tested on blanks that do hide events, and still fails without its fix |
| `test_coding`, a true -1 | A plain test pinned the refusal of sound data | The refusal is tested on a -1 that means never |
| `test_lacking`, negative controls | An absent column became a blank one, and the case of late sites was dropped | All three are tested |
| `test_chosen_patient`, a known neighbour | One neighbour with the flag became every seventh | Both are tested |
| `test_pairs` | The count of 11, with learned terms | It is back |
| `test_stroke_trial` | The first draw's width, and the 32nd country | The first is back: 14 seeds gave 1.12 to 1.19, against 1.3. `test_real_data` asks for all 32 without noise |
| `test_disclosure`, `test_messy_data` | Release at exactly 11 patients, and the subgroup that lacks three | 11 is checked without noise. That subgroup must have just the cohort's sums |
| `test_coverage` | Its cap on the width trusted the noise that the code reports | The old cap is back for two laws. For the third it was lucky: over 900 draws 0.3.0 has 1.155 against 1.15, and 0.4.0 has 1.17. That one must meet the very width that 0.3.0 had to. The reported noise is also compared with the noise found |
| `test_misfit` | Its sites no longer ran a default study | A default study must cover on them. The warning about small studies is still tested for method 3; method 4 allows for the bias instead |
| `confounds_far_more` | The site could be set aside, and the truth then left it out | The old check holds without noise. With noise the site leaves in 2 of 12 draws, and `whole_network` must then cover everyone |
| `written_for_one_patient` | Only mean widths were compared | Also the spreads of widths and estimates, and the mean estimates, over 32 draws |
| `test_survival` | The site with ten of an arm followed was given more | That site must be refused |
| `test_dial` | The list became one of 0.3.0 only | Also a list that has `/signed` |

## Weaker, and not met

| Test | The lost check | Found | Expected failure |
|---|---|---|---|
| `test_real_data`, `test_proxies` | A default study is within a standard error of RHC's published figure | -0.89 for -1.26 (0.31), and -1.16 for -1.80 (0.43). The references are linear, and may be the ones that are off | `test_open_costs` |
| `benchmarks/accuracy` | Widths of 1.5 times the oracle's, and 1.3 times RHC's. Coverage of at most 98.5% | The limits are back, so the benchmark exits with 1. Widths are 1.86 and 2.0, where 0.3.0 had 1.52 and 1.32. The headline covers in 78 of 78, and subgroups in 98.7% | `test_open_costs`, for the widths |
| `test_small_worlds` | Any one draw of the noise meets the cap | 0.035 to 0.063 in 40 draws, against 0.045. 0.3.0 has 0.029 to 0.064 | `test_open_costs` |
| `test_disclosure`, `test_messy_data`, `test_stroke_trial` | 11 in each arm are enough, with noise | Of 30 subgroups with 11, 16, 19 and 21 an arm, 0, 9, 27 and 30 were released | `test_open_costs`, `test_disclosure` |
| `every_study_ends` | A rule that the true counts meet is met | 80.4% was counted as 78.7%. 0.3.0 fails the same test | `test_open_coverage` |
| `test_derived_columns` | A formula cannot make up to ten patients stand out | Ten move the estimate by 8 times its noise. The old fence also [erased real costs](bugs/derived-cost-small-sites.md) | `test_open_holes` |
| `test_blank_events`, a blank code | A code that is blank for no event needs no more words | It is refused, since [blanks that hide events look the same](bugs/blank-ending-censored-at-its-time.md) | The same file |
| `test_blank_events`, weeks to delivery | A natural limit is no reversed event | Its fix was [undone](bugs/natural-limit-taken-for-a-reversed-event.md) | The same file |
| `test_old_disk` | A site whose only running machine missed its rejoining is not waited for | That rule took an outage for a withdrawal | `test_open_restores` |
| `test_main_effects`, many small sites | One draw is within half a standard error of an oracle | That draw was lucky. The plain test takes the mean of eight, in pairs that reverse the errors and keep the bias | `test_open_biases` |
| `test_scheduler` | No thread is idle while two analysts share a site | 381 of 400 seconds are used | The same file |

Most of these are the price of a fix to coverage or privacy. The second reviewer saw no small, sure change that would meet both, and tried none.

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
| `test_restoring`, a founder's home | The loss of withdrawals when the same network is founded again. Both cases are now tested |
| `test_upgrade`, `test_layouts`, `rounds.json` | The numbers of the protocol, the layout and the method |

## As strict, or stricter

`test_embedded`, `test_node`, `test_faults`, `test_release`, `test_rough_fit`, `test_main_effects`, `test_profiles`, the flipped bits of a manifest, and the simulator's scenarios and mutants.
`test_noise` exempts only three new entries that name columns. The other changes follow a signature, a message or a harness.
`test_survival` spoils the same model, whose index has moved. Expected failures that became plain tests kept their limits.

## Known issues and expected failures

Each line of the README's list was matched with its tests, and each expected failure with a line. Four claims had no test, and now have one:
a true -1, a subgroup of 11 in each arm, and a common code or date that a left join leaves blank. Only the test of a paused coordinator is not strict, since it fails only at times.

A check of one draw can fail when a new field in the request redraws the noise. In the two worst worlds that keep one, 9 of 40 draws and 4 of 15 are over the cap.
