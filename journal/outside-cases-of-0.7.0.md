# The outside cases of 0.7.0, and three lists of goals

All of this ran on a shared machine, under a load of 40 to 400.

## The cases

All 371 ran on seed 1, with the programs of 0.2.0 and 0.4.0 at hand. About 235 ran on `f10aeac9`, and the rest on `fcc0e396` or later. `etcd_hangs` skips, since no coordinator runs etcd. Only the three `open-` folders ran with their controls.

| On the release's source | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| `open-answers`, of 19 | 18 | 18 | 18 |
| `open-records` and `open-waits`, of 23 | 23 | 23 | 23 |
| Their controls, of 42 | 42 | 42 | 42 |

| Case | What it showed |
|---|---|
| `rotterdam_weights_do_not_balance` | **It still fails** (P56), with 0.30, 0.35 and 0.35 in the year, for a limit of 0.3. In 24 other deals the worst difference averaged 0.39, and passed the limit in 20. On `f10aeac9` those were 0.37 and 21. [Its fix](table-one-weights.md) had measured 0.25, and [fewer rounds](#rotterdams-balance) then cost some of that |
| `survival_year_as_covariate` | A true fault, which 0.6.0 had too. It is [fixed](late-entrants.md) |
| `little_noise_drops_the_history` | The budget held a first study for ever. It is [fixed](bugs/little-noise-drops-the-history.md) |
| `variant_with_shared_models`, `late_omop_sites_stay_confounded`, `series_freezes_coordinators`, `first_up_cut_short` | They passed their time limits when starved of processors, and were right when run again with more. That is no proof that load cannot break them |

Thirteen ran as copies with the changes below, and were right. The copies also teach `extracts_lib` pandas 3's type for text.

| Case | The change |
|---|---|
| [Eight that change a source](refresh.md), `postgres_column_named_q` and `postgres_reload_empties_table` | `site refresh` follows the change. Whether the last needs it was not tried |
| `new_authority_revives_old_decisions` | `site policy --accept` [lifts the bar](policy-in-force.md) |
| `queue_and_restore` | The site that was off [rejoins](witnessed-restores.md). The copy also queues 600 studies for 400, since one analyst's limit has risen to that |
| `first_plan_loses_envelopes` | It no longer requires [a second plan](answers-stand.md) |

## Rotterdam's balance

A search of the commits, on six deals each, found the loss at `e33e81e6`, which [takes fewer rounds](fewer-rounds.md). Since then a small study, like a large one, can skip its last fit and the balancing solver's second step.
These are 16 further deals, by the case's own script.

| | The worst difference, on average | Deals over 0.3 | The untreated risk |
|---|--:|--:|--:|
| The commit before it | 0.26 | 2 | 0.506 |
| `e33e81e6` | 0.32 | 9 | 0.511 |
| The release | 0.33 | 10 | 0.510 |
| The release, [with both steps always taken](paths/the-full-ending.patch) | 0.27 | 7 | 0.504 |

**So that speed was bought with some balance,** which its own trial missed, since it compared only estimates. The steps bring back most of the mean, and hardly move the risk, which pooled analyses put at 0.42 to 0.45.
The patch is not in the release. It changes most small estimates, and was found after their accuracy had been measured. The case would still fail on about two deals in five. It should be kept to studies of under 200,000 rows, as before.

## Widths against 0.6.0

These are mean widths with 0.6.0's windows. The first two rows ran through `fedeffect run`, from a fresh clone of `102ddaff`.

| Study | Draws | Risk difference: 0.6.0 | Now | Log hazard ratio: 0.6.0 | Now |
|---|--:|--:|--:|--:|--:|
| The README's, on six networks | 12 | 0.0211 | 0.0213 | 0.348 | 0.350 |
| Eunomia | 24 | 0.0647 | 0.0674 | 0.454 | 0.471 |
| Eunomia, in one process | 100 | 0.0654 | 0.0670 | 0.455 | 0.463 |

So they are 1% and 2 to 4% wider, for a goal of 5%. With the default windows, which read day 0, Eunomia's is 0.075.

## Cohorts against 0.6.0

Both releases compiled 29 designs: the ten OMOP studies in 0.6.0's manual and examples, and 19 for the keys that it lists. Keys, columns and histories were compared byte for byte, apart from the flags of visits, which are new.
At a synthetic hospital with no repeated records all 29 were the same, and so were five at Eunomia. Where records repeat, two differ in a `count`, which now takes those once. No hospital had a test's result for `results` to find.

## The cost of a cohort

At 1M patients, loading took 16.4 to 19.6 core-seconds in three runs on four threads, for a goal of 20. A cohort took 2.9 to 5.5 under a load of 63, and 2.1 to 4.1 on one thread under 180. The goal of 2 is **missed**, and no idle machine was measured.
Of 3.85 on one thread, DuckDB's 138 statements took 1.2, the largest 0.15. Reading took 0.44, searching 0.27, ancestors 0.24 and picking 0.17. Nothing else was over 0.1, so no change was tried.

## Designs and definitions

- Of the Phenotype Library's 1,100 definitions, 1,089 gave Circe's episodes on new tables, and 11 were refused. One differs from circepy, [as before](episodes.md).
- In 14 of 15 runs every weight was MatchIt's, and hazard ratios were within 0.0022 of `coxph`'s. In the other, two controls were exactly as near, and each program took another. Its hazard ratios were 0.005 apart.
- With 20 definitions and a cohort of 2,000, a study cost 1.07 to 1.64 times a plain one. If each names five events, it cost 1.91 to 2.08 times.
- The study of stays covered 101 of 104 new draws. In 100 new draws each, eight of 11 designs' effects covered 95 to 98%. `values`, `strata-small` and `pairs-omop` covered 92%, where the pooled analysis covered 93%, 86% and 92%. Only `proxies` was over 1.15 times as wide, at 1.18.
