# The checks that changed on the way to 0.7.0

A test may go only with its code, or for a successor as strict. So a reviewer who wrote none of the changes read each removed or changed line of `tests` and `benchmarks` since 0.6.0 (`d8bc480b`), except the fixtures.
Doubtful old tests were run again on the new code. "Ran" marks those, and every other verdict comes from reading. Renames and moved imports are left out.

## Weaker than in 0.6.0

| Check | What changed | State |
|---|---|---|
| `test_a_year_of_monthly_rows_of_the_same_patients_is_read` | A measurement now differs each month. Ran: the old rows, which differ only in their events, are refused | Sound data that 0.6.0 read. The old rows are back, as an expected failure of R23 |
| `test_like_rows_with_events_of_their_own_are_no_second_export` | Its four sound cases now expect a refusal, and then `accept`. Ran: all four are refused | The same. It is the price of W68, and has an upgrade step |
| `test_records_that_the_table_has_stop_nothing` | The backup no longer has corrected records. Ran: a whole backup with a tenth corrected is refused, in all nine places | The same, as the price of W73. The old case is back, as an expected failure |
| `test_an_outcome_that_one_patient_has_had_may_be_studied_for_each_estimand` | It passed, and is now an expected failure of R8 | The site sits out of the last of one analyst's nine ordinary studies. Release 0.6.0 answered all, with decoys |
| `test_a_few_patients_with_very_many_rows_count_in_full`, with two patients | An expected failure now passes with a stated limit and `mu = 1000`. Ran: at the default noise its median error is 0.049, against a tolerance of 0.007 | It shows that the bias is gone, and nothing about a default study. No passing check was lost |
| `test_separation_in_both_models_gives_the_right_effect_for_every_population` | One draw's limits on width became the median of three. Ran: the old form fails in one world | The test is weaker, but the product is not: that world exceeded its limit in 13 of 100 draws, and in 14 on 0.6.0. The old limit is P42's expected failure |
| `test_a_harmless_lab_costs_nothing_on_average_with_every_allowance_in_place` | A pair in which only one study names the outlying site is compared without that site. Ran: the old form fails, with 1.41 for 1.35 | The limits are the same, but the one pair that failed has other data |
| `test_no_call_waits_half_a_second_for_a_paused_coordinator` | It became a benchmark | Its mark was not strict, so it could never fail. Nothing in the tests checks that goal |

## Weaker, and restored

Each was run, and passes.

| Check | What had happened |
|---|---|
| `test_patients_who_are_kept_only_for_another_outcome_add_no_imbalance`, `test_trimming_lessens_the_imbalance` | New tests overwrote their file. They are now in `tests/learner/sparse/test_balance_of_the_cohort.py` |
| `test_intervals_widen_at_a_jump_and_so_cover_beside_it` | One draw's ratio became the median of four. It now asks for both |
| `test_a_site_that_misses_the_rehearsal_has_room_for_its_frequent_patients` | The same, with five |
| `test_hazards_summed_from_an_outcomes_own_rows_equal_those_summed_from_all` | It had rarer events and evener weights. It now has both worlds |

The second and third rest on one draw, as they did in 0.6.0, so new noise can fail them by chance.

## Replaced

| Check | Verdict |
|---|---|
| **Decisions** | |
| The outside case `queue_and_restore` | It fails as L1's fix requires. The simulated successors check only the doubt, and not the queue or the open studies. Ran: with `site rejoin` for `e`, 10 s after the network serves, the whole case passes |
| The outside case `new_authority_revives_old_decisions` | It fails as L12's fix requires. Only a unit test in `test_book.py` has an earlier authority's entries. Ran: with `site policy --accept` after the bar is lifted, the whole case passes |
| `decision_scenario.py` and its mutants | As strict, or stricter: only `accept` lifts a bar, drafts are put back, and needless doubts are sought after each orderly restore. `misdate` went with the dates |
| Tests that gained `site rejoin` or `--accept`, or that keep a node running through a restore | Required by L1 and L12. Ran: the old forms of three in `test_decisions.py` fail. One of those no longer asserts that there is no doubt |
| `tests/site/decisions` | Lifting by an edit went with its code. The successors also assert that the bar holds until it is accepted |
| `SAME_PROTOCOL`, the pinned bytes and the hashes of the frozen methods | They follow the new method, protocol and package |
| **Scheduling** | |
| The outside case `first_plan_loses_envelopes` | It needs a second plan that no longer begins. The successor has the same sites and faults, and the same assertion as the test before it |
| Tests of a second plan for a large late site, and of the way back from it | They went with that code. The successors have the same faults and tighter times |
| `test_after_an_outage_the_backlog_keeps_to_its_places` | As strict. Its late site is now one that needs a plan, and a study that went back to the queue is not counted as running. Ran: with the old site nothing is planned again |
| `subgroups` and `events` in `test_misfits.py`, and the misfit `histories` | Required, since the plan now has room. The successors check the figures. They have larger sites, and a late age of 76 for 78 |
| A proxy that restarts | The test was wrong. Its outage is now always longer, and a client is excused only during it and for 2 s after. No other fault has that kind |
| A proxy that hangs | As strict: it waits for the second attempt |
| The narrow link | Its test is unchanged |
| The outside rule S48 | It forbade what the manual allows. `late_sites_only_add` is stricter than it was. It asks for a discarded plan once for each study, and only where the logs were kept |
| **The budget** | |
| `nemesis.py` sets `hold = true` | Needed to keep held studies in the run, and its limit is unchanged. No fault test is aimed at a site that sits out or raises its noise |
| The audit in `benchmarks/promises/clean.py` | It takes a site's raised noise from the summary that it checks. The bytes must still match, but it cannot tell whether the rise was due |
| `test_decoys.py`, and the standby's test of decoys | They went with their code |
| The washout with several outcomes, and that of `test_true_costs.py` | Stricter: 7 studies for 15, and the limit itself for 1.2 times it |
| The shared washout | As strict for membership, by another measure: the precision of nine studies, in place of nine studies |
| A held study that now sits out | Required by the redesign |
| `benchmarks/privacy/small_hospitals.py` | Its OMOP week is new, and a study that is stopped is no longer charged. Its figures cannot be set beside that benchmark's old ones |
| **Loading and declarations** | |
| The tests of half loads, truncation, unfinished partitions and watched queries | They went with the guesses, as required. Any change now waits for a refresh, which is stricter. After a refresh, a cut or empty part is taken on the hospital's word |
| The duplicate part in `test_results_that_are_blank_or_in_only_some_parts_are_not_negative` | As strict. Ran: the whole duplicate is refused sooner, as a duplicate, and ten rows still reach the check that the test is for |
| W66, W8, W28, W29, W47, W51 and W52 | Expected failures gave way to tests of declarations, as required. No passing check was lost, but a table that declares nothing is still read by a guess |
| Decimal commas, and a Stata file that ends in zeros | Stricter: they must now be read |
| `other units in a control` | The site now stays in the main outcome (R15). The successor has the same data, and needs it named and left out of the control |
| **Estimates and records** | |
| The two tests of a small cohort's allowance | They pinned a bias that is gone. Ran: both fail on that or on the interval's lopsidedness. The successors have 24 draws for 6, and also limit the bias and width |
| `test_a_null_control_stays_null_where_overlap_is_poor` | As strict. Ran: its warning is no longer due. It must now cover, and a steeper world has the warning |
| The bytes of a further outcome | As strict: true bytes, and no more than 0.6.0 sent |
| The binary case of an outcome's own rows | It went with its code |
| The expected failures of W2, W12, W17, W18 and W20 | Not strict, so they checked nothing. The first four are agreed limits, and W20 did not reproduce |
| Other marks that were not strict | Stricter, as strict marks or as ordinary tests. That of the small subgroup asks for over 80% of 30 in each profile and 90% in all, where its mark excused 9 of 10 |
| `test_small_sites_allow_for_a_rare_large_harm_that_the_network_shows` | The old test was wrong, since right intervals often fail it. Ran: it fails, with 12 of 14. The same share over six draws is as strict |
| `test_a_sites_own_effect_has_it_too`, which is new in this release | 27 of 30 became 105 of 120. That is a lower share, with about the same power against a true 85% |
| `test_deaths_that_go_together_in_a_cluster_widen_the_restricted_mean` | The same limits, on the mean of 60 draws for 4 where deaths are not clustered |
| The test that the README has every id | It went with that table, which had to go |
| `guesses` outside the digest, in the checker of promises | As strict: a new rule forbids them to change |
| W31 and W76 | Expected failures that now state a bound or a time, as required |
| Day 0, visits and devices in the history, and repeated records in a `count` | The expected values follow the required defaults |
| The accuracy benchmarks | They gained worlds. The old worlds keep their draws and measures |

## The budget's readers

Most tests of campaigns call `would_overspend`, which assumes the usual noise. A node now calls `admission`, which may answer with more noise. So the campaigns were put to that, and to 0.6.0.
The figures come from the noise that each answer was given, and not from real bundles.

On flat tables, 32 campaigns ran with one analyst and with five, before the mend below. A study counted for the inverse of its noise's variance, and only padding and a derived cohort gained by that count. The latter's gain was 83.8 for 83, nearly all of it repeats of the plain cohort.
For three of them, a regression after it gave the squared z-score of the worst hidden patient:

| Campaign | One analyst: 0.6.0, now | Five analysts: 0.6.0, now |
|---|--:|--:|
| With and without one patient | 4.99, 4.99 | 9.98, 8.96 |
| Two subtractions | 4.94, 4.47 | 9.99, 8.20 |
| New padding each time | 4.99, 4.99 | 9.98, 8.51 |

On OMOP tables of 300 patients, one analyst got exactly as far as on 0.6.0. **Seventeen got further, and no test saw it.** Release 0.6.0 stopped on membership first, and the new noise spared the outcomes.
That [was mended](budget-for-small-hospitals.md), with `test_sparing_an_outcome_tells_no_more_of_it_than_eight_studies_with_the_usual_noise`.
Cells are the precision of the difference between the two cohorts at the first refusal, in studies with the usual noise:

| Campaign | Outcomes: 0.6.0, as found, mended | The rest: 0.6.0, mended |
|---|--:|--:|
| `one pair`, with and without one patient | 2.00, **3.15**, 1.88 | 2.00, 1.62 |
| `several outcomes`, the same | 1.71, **2.70**, 1.13 | 1.71, 1.12 |

The washouts have another outcome on each side, so only the rest was compared: 2.0 to 2.2 then, and 1.33 now. What a washout with several outcomes tells without decoys was not measured here.

After this review, `test_nor_does_a_bad_link_to_etcds_leader` (H15) became `test_a_bad_link_to_etcds_leader_loses_no_site`. Once its mark was strict, it met its limit of 2 s by chance in one run of three.
The new test kept all that could fail in 0.6.0, where the mark was loose. It has since gone with etcd.

## A second review

Another reviewer, who also wrote none of the changes, read those since `14a3f678`, and a few that came just before it. The reviewer read the changed lines of existing tests and checkers, and new files only where they replace a test.
Figures that are "the author's" were not measured again.

### Weaker than in 0.6.0

| Check | What changed | State |
|---|---|---|
| `test_a_small_cohorts_score_balances_most_of_what_faint_codes_confound` | Under a third left on 6 draws became under 0.44 on 48, after it failed. Ran: 0.6.0 leaves 0.27 on the six and 0.40 on the 48, and today's code 0.36 and 0.43 | The old limit was met by luck. But **the product is worse too**, by 0.035 with a paired standard error of 0.013, and 0.44 was fitted to today's figure. The third, on all 48, is back as an expected failure of W3 |
| The two tests that an accepted summary outlives a power cut, or a restart of every coordinator | They now send Score's summary, and sent Profile's | **The promise is weaker, by design:** only Score's answers are synced, so other bytes may replace a Profile that was accepted and lost. `docs/http-api.md` says so. A new test has the same faults in Profile: the same request is made again, and the site counts once |
| `faults_drop_no_site` and `every_study_ends` | They excuse a site that sat out, and a study whose rule needed it | Release 0.6.0 had no sitting out. `sits_out_only_for_cause` replays the studies on a fresh budget, as one analyst's and at the dearest cost. So it finds a needless sit-out in a short run, but none once that budget is spent, not even from a study's twin. The excuse for a failed study had no test of its bounds, and now has one |
| `Version.is_whole` | A version in which a site sat out has its digest compared with no twin's, and no cold run's | Its bundle is still audited, and its summaries' bytes are still made again |
| `more_noise` in the audit | As above, it takes the site's word | A needless rise would still change a whole version's digest, which twins and cold runs compare. In other versions nothing would notice |
| `tests/data/omop/test_faults.py` | The paused site has 2,000 patients for 800, and wakes only once the killed one is back | **The data and timing were eased.** Release 0.6.0 planned again for a site that missed a round, and so gave the calm digest. That is no longer promised (P2, P28). The test no longer restarts a site while planning can go on without it |
| `test_contrasts_and_simultaneous_intervals`, "they share patients" | One draw became a ratio under 0.95 without noise, and a median of seven under 1. Ran: the old form fails, with 1.06 | Weaker for one study, and stricter for the method. The author's count is 3 failures in 20 draws, and 2 before. That is P5's noise in a standard error |
| The scripted coordinator in `tests/site/harness.py` | Polls and answers come on a stream, and each whole frame is recorded | The headers of the stream's handshake are not recorded, so the search for patients' values does not read them |
| The simulator's mutants `farewell-kept-for-good`, `batches-forgotten` and `earlier-answer-stands-in` | Directed scenarios catch them, with the same checkers | That shows that the checkers work, and no longer that random schedules find such faults. The author's count for the first is 0 of 300 seeds, from 1 of 40 |

### Weaker, and restored

Each was run, and passes.

| Check | What had happened | Now |
|---|---|---|
| `test_sites_whose_proxies_reflect_the_confounder_differently_...` | The limit on the interval's width became one on its standard error | The width again. The false alarm was mended meanwhile: the limit holds in 24 of 24 draws, and in 21 on 0.6.0 |
| `test_sites_that_stop_short_bias_no_risk_...` | One draw's width became the mean of ten | Each of the ten |
| `test_an_on_treatment_risk_is_centred_...` | With noise, its limit of 0.58 standard errors had in effect become 0.87. The old form fails, with 0.64 | The old limit with noise, on 24 data sets, where it gives 0.40. The author's two checks stay |
| `test_a_site_in_other_units_..._under_default_bounds` | One draw became the medians of seven. The old form fails, with 0.107 for 0.1 | Every limit without noise, and in five of the seven draws |
| `test_small_sites_allow_for_a_rare_large_harm_...` | The six draws' share is as strict, but it let a borrowed interval stand for a site's own | Every site must have its own |
| `test_only_a_study_whose_weak_terms_are_harmless_ends_sooner` | Sites of 5,000 rows became sites of 500 | Both, and those of 5,000 with harmful weak terms too. They end a round sooner than they did, by design |
| `test_a_small_study_takes_fewer_steps_...` | Exact counts of rounds became upper limits | Exact again: 7, 8 and 7 |
| The sparse stage's tests of swapped arms, nonsense and sound sites | They no longer noticed every extra round, and all cases of nonsense had forced steps | The rounds must match the steps. Only the case that needs it is forced |

The on-treatment test has no expected failure beside it, since no fault was shown. On 240 data sets without noise, the main effect is 0.15 standard errors low and the secondary one 0.14, each give or take 0.07.
So most of the -0.50 in the test's first twelve is their chance, as is about half of the -0.27 in [an earlier entry](one-estimator.md).

### Replaced

| Check | Verdict |
|---|---|
| **Estimates** | |
| `test_an_outcome_that_never_varies_gives_no_zero_width_interval` | The old test was wrong: a 95% interval of pure noise must sometimes miss, and did when it was run. It must now hold 0 without noise, and in 10 of 12 draws |
| The pooled lasso's optimum | The same data and limits, with stopping turned off. The default's stop must correlate with it above 0.995 |
| The expected failures of W21 and P18 | Each had passed by chance, and now asks for more: 15 of 16, and half a standard error to spare. No passing check was lost |
| The expected failures of K6 on fitting rounds, K30, and L1 | They pass, with the same bodies, except that L1's has more cases. With no reboot it asserts that the revocation is kept, in place of a stop |
| `guesses` outside the digest | As strict, as the first review found |
| Limits of screens and series, `rounds.json`, and patches and calls that follow a moved or reshaped function | They follow their code. The impossible vector of `test_open_sealing.py` spoils Score's own total, and no probe |
| **[One arbiter](one-arbiter.md)** | |
| Tests of etcd's process, ports, flags, elections and installer; the simulator's broken arbiter and the mutant `no-rehearsal` | They went with their code. `leave_epoch` forces the same new epoch, and the ballots have ten new mutants and a model |
| Tests of processes, bad links and growth that ran on etcd | They run on Paxos with the same limits, H6's case among them, and are no longer skipped without etcd. A killed node's workers must end, where its etcd had to |
| `test_wide_registrations_are_not_sent_again_while_they_travel` | As strict: the same link and records, through a whole replica. A draft in which three proposers shared the link timed out, and was not kept |
| Two tests of a lost revocation | The machines now reboot too, since a running one [remembers it](witnessed-restores.md) |
| Four tests in `test_old_homes.py` | They wait for a restarted coordinator before they grow the network. The restart's time was not their subject |
| `test_a_coordinator_without_workers_is_named_...` | It sets the calendars alike. It had passed only where the seed drew no great skew |
| **Streams** | |
| The answer log, a lost file, `rigged.py`, `test_final_word.py` and the toy sites | The same assertions, on the new path. Odd seeds of the simulator treat summaries as large, so each path has half of the seeds |
| The compiled case of `test_pages.py` | It went with its code |
| `test_an_idle_site_keeps_one_tunnel_...`, which is new in this release | It waits for four quiet seconds with one tunnel, where it judged the first four quiet seconds. A second tunnel that stays open still fails it |
| **OMOP tables** | |
| `test_shared_reading.py` | It went with the extracts. `test_store.py` has its damage, refresh, cancellation and long compilation. Damage may now stop a compilation, and `test_a_damaged_copy_is_made_again` has the recovery. Nothing follows the test of the extracts' room |
| The engine's files, the limit of disk, small batches, full disks and kills during a load | As strict, or stricter. The limit of disk needs `memory_mb = 32` to spill at all |
| Eunomia in Postgres | It loads the fields that Eunomia has, since a new optional one is not in CDM 5.3. The counts are the same |
| `test_a_protocol_is_accepted` | Stricter: each protocol now runs to an estimate |
| A set that is `during` itself | Still refused, in other words |
| **Others** | |
| `SparseFlags.only` and `extended` | They went with their code |
| `test_acting.py` | It repeats a reload that the page's own refresh aborts. The assertions are the same |

### Benchmarks

| Benchmark | Verdict |
|---|---|
| `speed.omop.virtual` | The OMOP hour's costs, steps, faults and measure are unchanged. So it still charges for 12 sparse rounds, which real studies no longer take. The flat week's costs are new, and are a model. "Within a factor of two" allows a forecast 2 s more |
| `speed.coordinator` | **The measure moved.** "Sites online after" now counts from the sites' start, and counted from the coordinators'. Do not set it beside older figures |
| `speed.site_rounds` | **The measure moved.** It adds up all of a site's rounds, and leaves out child processes. `one_site.py`, which no longer ran, is gone |
| `speed.crowd` | Its sites use the stream, and log an answer after it is sent |
| `privacy.small_hospitals` | A screen now tells the budget its size, as a real one does |
| `accuracy.late` | Shares over a half are new, and the others are unchanged |

## Tests that rested on their draws

These failed when [a further fit](fewer-rounds.md#the-end-of-the-dense-fit) redrew their noise. Their successors were written after that, with the rates in hand, and not by the reviewer.

| Check | Draws that met it: 0.6.0, without the fit, with it | Successor |
|---|---|---|
| `test_with_noise_its_interval_holds_the_mean_over_rows` | Not run, 89 and 90 of 96 | The same share of more draws: 88 of 96, for 11 of 12 |
| `test_a_column_of_blanks_or_nearly_so_is_lacking_too`, with the proxy left | 27, 26 and 27 of 30 | Nine of 12 draws must set both sites aside, and all must cover. It had asked one draw for the first. **That draw no longer need do so** |
| `test_a_site_at_which_a_lacking_flag_confounds_far_more_mostly_stays_in`, where it is commoner | 22, 26 and 23 of 48 | "Mostly" was not true, and 6 of 12 was a toss. `..._often_stays_in` asks for 18 of 48, **a lower share**, which a rate of a quarter fails as surely. All 48 must cover |
| `test_intervals_widen_at_a_jump_and_so_cover_beside_it` | 12, 3 and 5 of 12 | The same limits, with **the ratio taken without the probes' variance**, which is the same for every profile. Coverage must hold both with it and without |

The last ratio did fall after 0.6.0, now that steps are fitted. Beside the jump the error went from 0.33 to 0.26, and in a draw with the probes the width from 1.40 to 1.14. Far from it the width was 1.01 and 0.96.

## A second review: the changes since `a756f3eee`

Another reviewer, who also wrote none of the changes, read the diff as far as `48f6efead`. The tests' folders moved meanwhile, so each top-level statement was also compared by name, whatever its file. The move lost no test.

### Weaker

| Check | What changed | State |
|---|---|---|
| `test_sites_that_stop_short_bias_no_risk_whatever_the_hazards_shape` | The largest of ten widths had to be under 0.04. Their mean must now be under 0.0395, and their largest under 0.041 | Stricter on the mean, and **looser on one draw.** [A fix](late-entrants.md) redrew its noise. Ran: 2 of 24 widths passed 0.04 both before and after it |
| `test_a_small_cohorts_score_balances_most_of_what_faint_codes_confound` | `scores_of` now includes each site's own steps, and the successor asks for under a third. But matching and strata read the shared score alone, which no test then held. Ran: on the old 48 draws it leaves 49%, against the limit of 44% | **The product is worse there.** The old check is back, as an expected failure of W84 |
| `test_a_large_network_finds_a_dead_site_as_quickly_as_a_small_one` | Its site is now cut off, where it had only stopped polling. The limit is the same | The old case has its own test, but **allows 17 s for about 4**. That is the design: a stream that is acknowledged counts as life |
| `test_a_study_takes_few_rounds` | Exact counts became upper limits. The count of refits went with its code | Restored. Ran: they are still 7, 8 and 7 |
| `test_a_narrow_link_is_still_known_while_a_coordinator_is_silent` | It went with `LinkGauge`, and had no successor | Restored in `test_jams.py`, on simulated links. Ran |
| The rest of `test_link_gauge.py` | Its unit tests went with their code, for the scenario `narrow-links` and tests in `test_jams.py` | As strict in what a study sees. The suite runs five chosen seeds, and not the mutant `link-not-excused`. Ran: 40 other seeds pass, and the mutant is caught, at the suite's seed 18 among others |
| `test_a_site_of_many_pages_fits_on_all_of_them` | It failed at 0.976 for 0.99 once the gradients had more noise. It now has none, and asks for 0.995 | Stricter about pages. It no longer bounds how far noise moves a score |
| `test_a_tail_is_held_across_a_gap_and_seldom_further` | Two limits fell from 0.75 to 0.65 and 0.7, when the rule was made stricter so that an older test would pass unchanged | Lowered after the fact, but the test is new, and the rule before it held 27% and 19% |
| `test_the_hazard_ratio_does_not_depend_on_who_is_lost` | It is new. It missed with noise (0.0835 for 0.082), and now runs without | It shows that the bias is gone, and nothing about a default study's noise |

### As strict

| Check | Verdict |
|---|---|
| `clients_fail_over` | It excuses only a write, and only while every disk is full and for 2 s after. That fault is new, so no earlier record is judged otherwise. A doctored record pins both edges |
| `test_a_study_keeps_the_edition_that_it_began_with` | The old form raced a restart against 3 s. It now kills the site that the rule must wait for, with the same assertions |
| Toy sites tell of a closed task that they still compute | Real sites do. No assertion changed |
| Narrow links in `test_jams.py`, `test_streams.py` and `test_dial.py` | The same three cases and the same memory, on links with bandwidth. A jam is now tested in both directions, and there are two more bad frames |
| The hurried round's allowance; `test_a_few_rows_of_a_page_hold_no_room_for_the_rest`; the small pages of `test_store.py` and `test_against_plain.py` | The same, or stricter. One setting in the last was overwritten two lines later, and is gone |
| Hypothesis is seeded, with no deadline | The same strategies and counts. It no longer tries new examples in each run |
| Two expected failures, of H8 and K6 | They now pass, with their bodies unchanged |
| `rounds.json` | It follows the new bytes |

### Benchmarks

| Benchmark | Verdict |
|---|---|
| `speed.omop.virtual` | **The workload moved, and its author's list omits that.** Costs, steps (OMOP 25 to 20, flat 14 to 11), panels, links and machines' speeds are all new, and compiling is taken at 0.12 of its logged cost. The measure is the same, but its floor follows the costs. Do not set its figures beside older ones |
| `speed.crowd` | "Published" counts first versions inside the phase, and the phase with faults is apart. Its light sites now name their node, and vouch after a restart |
| `accuracy.designs.grace` | The truth and the old worlds' draws are unchanged. **The reference moved:** its Cox model now weights for loss to follow-up, so ratios to it differ from older ones |

### Could a new test fail by chance?

The new and changed tests that use processes, sockets or a browser wait on conditions. Two in `test_dial.py` use real timers: one counts hedged calls, expecting 16 and allowing 13 to 21, and one sleeps inside a wait of 200 s.
Eight of them, with those two, passed 12 runs of 12 on three loaded cores. Eight more, which start a network, a browser or a command, passed 4 runs of 4.

After that review, `despite_refresh` in `test_acting.py` came to repeat a reload on a third message of the browser's, "Not attached to an active page". A full run had failed on it, when the page refreshed itself during the reload. No assertion changed.

A run on an overloaded machine failed `test_every_promise_holds_through_kills_pauses_and_bad_disks` though no promise broke. Its last assertion wants a study that every site shaped, to compare with a twin.
The last faults' 30 s had room for three studies, and a site whose files were being zeroed missed a round of each. Those faults now repeat, up to eight times, until two such studies have published. The faults before them, the seed and the assertions are the same.
A reviewer who did not write this found it as strict. It can still stop too early, since it does not ask which sites sealed, and as before it can pass with few digests compared. Three loaded runs took about 250 s each, and two of them needed four repeats.

## A third review: the changes since `f10aeac9`

Each was read by someone who did not write it. The reviewers did not rerun the authors' draws.

### Weaker

| Test | Change |
|---|---|
| `test_sites_that_stop_short_bias_no_risk_whatever_the_hazards_shape` | **Looser on the worst draw.** [A fix](late-entrants.md) redrew its noise, and one of ten widths was 0.0405, for a limit of 0.04. Their mean must now be under 0.0395, and the largest under 0.041. Over 24 draws the mean was 0.03907 before the fix and 0.03896 after, and two draws passed 0.04 on each side |
| `test_every_promise_holds_through_kills_pauses_and_bad_disks` | It no longer repeats its last faults. A study of one site stays pending through them, and a study of all sites runs through a kill. Each must have a twin, which implies the old assertion. But studies of all sites under damaged files now get twins only by chance |
| `tests/console/test_acting.py` | It waits for a page at rest, and no longer retries on the browser's errors. No assertion changed. It does not reload the submitting tab while its study is pending, and it follows two links where it clicked them |

### As strict

| Test | Change |
|---|---|
| `test_the_score_that_matching_reads_balances_most_of_what_faint_codes_confound` | It now passes. Its helper reads the score that matching now reads, with the same seeds and limit |
| `test_a_ripple_in_three_modifiers_is_covered` | It now passes unchanged, and does so on 9 of 12 other draws of the noise. A quicker ripple is a new expected failure |
| `test_either_the_censoring_model_or_the_event_models_may_be_wrong` | It builds the same wrong model in another way |
| `test_an_outdated_site_that_is_removed_stays_out_until_it_is_upgraded` | An older site's poll is now refused, so one assertion uses the current protocol |
| `clients_fail_over` | It excuses writes while every disk is full. That is beyond what the manual promises, and reads are not excused |
