# Which tests were weakened between releases?

## Between 0.4.0 and 0.5.0

A model that wrote none of the changes read the changed and deleted lines of the tests, up to commit `c19e83ab`, and the assertions that were added and then changed.
It ran the old form of most of the estimator's changed tests on the new code. A lost check that the code meets is back. One that it does not meet is a strict expected failure.

**Two loosened tests hid bugs,** and both are fixed.

- `test_spelling.py` was deleted with the rules that it tested. `'diabetes type 2'` for `'type 2 diabetes'`, or `'i214'` for `'i21.4'`, then passed in an `IN` list, and silently lost those patients. A value that differs from a level only in punctuation or the order of its words is asked about again.
- `test_constant_outcomes.py` stopped asking for the cause in a refusal. A site whose outcome was filled with ones was told that its 0 and 1 were swapped. The check for a constant column now comes first.

### Looser, and made strict again

| Test | What was lost | Now |
|---|---|---|
| Skewed costs | Limits of 0.3% and 1% of the mean became one standard error | Both are met on 300,000 rows, and are back in `test_former_limits.py` |
| A rare costly arm | 20 patients became 40 | 20 costly patients among 400,000 are within the bounds |
| Ordinary outcomes | None could be cut; then one in a thousand | None is cut |
| `test_chosen_patient`, two tests | The first draw had to cover | It must again, beside the new checks on several draws |
| `test_close_calls`, a reversed rare outcome | A case was dropped, and another went from 100 rows to 300 | Both pass, and are back |
| A planning site's missing outcomes | The test was deleted with the vote | It passes, and is back |
| A site with most of the patients | Its interval had to equal face value's. It now spans the others' estimate by design | Its far end must still equal face value's |
| The learner's curvature | The tolerance on the largest entries went from 0.5% to 1.3% | 0.5% is met, and is back |
| `test_few_treated_at_each_site` | One draw became the sum of six, and the cap on width applied only to their mean | The sum stays, as it is stricter on bias. Every draw must meet the cap, and the first is within three standard errors again |
| Eunomia over four sites | The ulcer was named as a covariate, since history alone gave 1.23 | History alone now gives 1.17, and both studies must be within 0.1 of 1.13. With the ulcer named it is 1.226, so that check has no slack |
| The simulator of decisions: its last wait | 40 s became 70 s | 400 schedules pass with 40 s, which is back |
| The same: a rejoining holds | It was not checked after any restore in doubt | It is excused only if that restore came after a withdrawal, a removal or another doubt. Of 400 schedules, the first form checked 84 and failed on one, the relaxed form checked 34, and this one checks 46 |
| A rejoining after a withdrawal under 0.3.0 | Its expected failure was deleted, and no test on real nodes took its place | It is back, and passes |

### Looser, and not met

| The lost check | Found | Expected failure in |
|---|---|---|
| A second withdrawal that never reached the network outlasts a disk from the first | The site answers again. `site withdraw` had said that the network was not told | `test_old_disk` |
| A reversed site that planned with one other leaves an interval under 0.06 wide | It is 0.15 wide, and the estimate is -0.05 for -0.17. With no effect the limit is met | `test_site_apart` |
| A site in units 1,000 times as large, which the checks on coding let through, does not move the others | It widens everyone's default bounds: 101 (-1,606 to 1,807) for 1.05 | `test_odd_summaries` |
| A derived body mass index, and an outcome that the covariates nearly fix, keep narrow intervals | They are [about 2.5 times as wide](outcome-bounds.md). Their author had marked both | `test_known_neighbour`, `test_pooled_twin` |
| The learner is within 0.6 standard errors of an oracle on a rule that no site can see | For one estimand the first draw is 0.71 away, and the worst of ten is 1.21. The test now caps their root mean square | `learner/test_rounds` |
| Two extreme outcomes stay in the mean | Both are cut | `test_former_limits` |
| An outcome that hardly varies needs no `outcome_bounds` | The study fails, and prints the line | `test_former_limits` |
| With no floor, an extreme cost is read to 5% | It is 7% off, and up to 12% in six seeds. This is only a test's control | `test_former_limits` |
| No censoring, a fixed tariff, a column that stands in for another, and a measurement that is often blank raise no question | Each needs a line of the dictionary | `test_former_limits` |
| A header may have many numbered columns | It needs a line | `test_true_headers` |
| A list may hold `'stage iv'` beside a level `'stage i'`, and nine such pairs | Each is asked about | `test_spelling` |
| A list's word that is like no level is asked about | `'veterans'` passes. The test had been given `'medicaid'` instead | `test_study_checks` |
| A filler of ones beside ten true values is named as the cause | It is refused as a reversed flag | `test_constant_outcomes` |

Three expected failures had been dropped or changed though their faults remain, and are back: an outcome in units 1.3 times as large with no modifier named, `hashed_mrn` beside `record_id`, and noise that the table alone keys.

### Looser, and left so

| Test | Why |
|---|---|
| `test_scripts` | A script that names a commit is checked against that commit, which is all that it claims. 25 do, and each commit is in the history. The test now needs that history |
| `test_stored_bundles` | It no longer asks for bundles of the present method, so nothing stored pins method 5 until `make_bundles` is run at its release. No older digest changed |
| `test_gate` | A level needs 16 patients to be surely registered, not 11. The old check is the very leak that was closed |
| An outage shows as `offline` though a standby missed a rejoining | The standby now follows the rejoining and answers, which is tested |
| A network that went back, with its homes, carries on after a restore | It waits for `site rejoin`, since those homes may have lost a withdrawal |
| Expected failures on sound tables, now `test_declared_sound` and others | They pass only after a line of the dictionary, and assert that the question is asked |

### As strict

| Test | Why |
|---|---|
| Coverage with 240 patients | The first 120 seeds give 0.9125, under the old floor of 0.915. The 600 include them and give 0.948, in a band that is narrower on both sides |
| The hazard ratio against Cox | It now leaves out the censoring weights, which the reference lacks, and its limit went from 0.005 to 0.002. With those weights the largest of 18 gaps is 0.0050. Only tests against the truth now cover them |
| `test_wrong_disks`, two tests | Three machines vote at that point, so a write is durable on two. To ask for three was wrong. Later checks are unchanged |
| The simulator of decisions: answers that a restore lost | No machine can learn of an answer that was sent before the restore. All later ones are checked |
| The same: two edits that cancel out | The machine never saw the denial, so nothing acknowledged it. Withdrawals are still checked |
| The learner's coverage and its following model | The old limits are missed narrowly: 1.253 for 1.25, and 0.277 for 0.25. The new ones compare with an oracle on the same draws, and are tighter: 12% for 25%, and 0.1 for 0.25 |
| `test_off_basis`, `test_weights`, `test_uneven_variance`, `test_transfer`, `test_methods`, `test_impossible`, `test_upgrade` | The same limits, on a baseline or mechanism that replaces the old one |
| `test_last_word`, `test_removal`, `test_restoring`, `test_rounds`, `test_sites`, the rest of `test_old_disk` and `test_close_calls` | Their stamps, tokens and dice are gone, and the tests of what replaced them ask for the same outcomes. These were judged by reading alone |
| `test_hidden_names`, `test_setup`, `test_open_growth`, `test_layouts`, `test_policy`, `test_manual`, `test_noise`, `test_table_one`, `test_disclosure` | They ask for the same or more |

### A test that failed once under load

`test_a_removed_key_opens_nothing_once_its_name_is_used_again` failed once, with an etcd that had exited. We did not have its log, and 12 repeats passed at a load of about 100 on 32 cores.
A coordinator listens on three ports in a row, and the test claimed only the first. When we gave etcd's port to another network, as `Ports` allowed, the test failed with that symptom. All three are claimed now.
We also suspected etcd's client port, which is chosen before etcd starts. With each coordinator's first etcd made to lose it, the test still passed.

## Between 0.3.0 and 0.4.0

Two reviewers in turn, models who wrote none of the changes, read every changed or deleted line of the tests and benchmarks since 0.3.0, and the assertions that were added and then changed.
The old form of most of the estimator's changed tests was run on the new code. Where one draw decided, the second reviewer ran many on both releases. A lost check that the code meets is back. One that it does not meet is a strict expected failure, with a line in the README.

**One loosened test hid a bug.** With one of three sites reversed and a sound one late, the late site was refused and the reversed one stayed. The test had stopped asking who was refused. [That is fixed](bugs/two-opposed-sites-judge-a-third.md), and it asks again.

### Weaker, and made strict again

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

### Weaker, and not met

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

### Rightly changed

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

### As strict, or stricter

`test_embedded`, `test_node`, `test_faults`, `test_release`, `test_rough_fit`, `test_main_effects`, `test_profiles`, the flipped bits of a manifest, and the simulator's scenarios and mutants.
`test_noise` exempts only three new entries that name columns. The other changes follow a signature, a message or a harness.
`test_survival` spoils the same model, whose index has moved. Expected failures that became plain tests kept their limits.

### Known issues and expected failures

Each line of the README's list was matched with its tests, and each expected failure with a line. Four claims had no test, and now have one:
a true -1, a subgroup of 11 in each arm, and a common code or date that a left join leaves blank. Only the test of a paused coordinator is not strict, since it fails only at times.

A check of one draw can fail when a new field in the request redraws the noise. In the two worst worlds that keep one, 9 of 40 draws and 4 of 15 are over the cap.

### Changed after that check

Nobody but the one who changed them has read these, or those in [tests on one draw](tests-on-one-draw.md).

| Test | Change | Why |
|---|---|---|
| `test_a_covariate_in_which_the_arms_are_alike_widens_nothing` | The mean of four ratios, under the same 1.1 | One ratio was 1.12. Twelve seeds gave 0.97 to 1.12, with a mean of 1.03 |
| `test_a_lacking_sites_own_effects_allow_for_its_bias` | A higher risk in its world, and both lacking sites are checked | It first requires that the world has a bias over 0.025, and the world's was 0.024 |
| `test_sites_too_small_to_see_a_rule...` | The root mean square over ten seeds, under the same 0.6 | One draw has a deviation of 0.37 |
| `test_the_models_recover_both_hazards` | Four times the rows, at the same tolerance | A redraw crossed it |
| `benchmarks/promises` | A study with `unsealed` sites is exempt from the rule of one digest | Such sites add noise of their own |
| `test_a_suspect_column_is_named`, for 999 | Its other values are modulo 89, and not 90 | Modulo 90 they fixed two other columns, so the new check of repeated patients rightly found them too |
| `test_a_policy_that_was_kept_without_the_table...` | It kills the coordinator once | It killed it twice, and failed whenever `up` had reaped it in between |
| `test_a_home_restarts_with_its_studies...` | It edits the policy's `[release]`, and does not add a second | A new policy has that section. The mistake made `up` wait for ever, which is fixed and now tested |
| `test_nor_does_she_in_table_1` | Its expected failure is not strict | It passes on some draws of the noise, though the leak is open |
| `test_held_studies_wait_for_the_hospital` | It posts the second study once the first is held | It expects them in order, but two that arrive together are vetted by two threads. It failed once |
| `test_a_view_is_read_as_its_plain_type` | It is left out of the run with the lowest dependencies | pyarrow 18 cannot write the file that it reads |
