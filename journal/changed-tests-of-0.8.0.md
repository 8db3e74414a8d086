# The tests of 0.7.0 that 0.8.0 changed

A test may be replaced only if it was wrong or pinned a bug, and by one as strict. A model that wrote none of these changes read the whole difference in `tests/` since 0.7.0.
The verdicts are from that reading, except where a row says "measured". Other figures are those of each change's author. Paths are under `tests/`. New tests, and changes to imports alone, are left out.

Two tests are still weaker than they were, and one has lost a branch: the first three rows below.

## The measure or the limit changed

| Test | Change, and why | As strict? |
|---|---|---|
| `designs/test_proxies.py`, the published figure for catheterisation | It is an expected failure, on three seeds. Over 20 seeds, the interval held -1.80 for 2 in 0.7.0, and for 1 now | **No,** though the old test passed by chance. Measured on six seeds, the lower ends are -1.79 to -1.38. A new test requires their mean to be within the published standard error of -1.80, and each interval to hold the pooled rows' -1.21 |
| `site/access/test_budget.py`, "a covariate for one patient" | 16 for 33, since [a formula's quantiles are now charged](bugs/formulas-quantiles.md) | For privacy it is stricter. **For availability, no:** its floor fell from 13 studies to 6, and that cost is real. Measured, 9 are answered. A new test requires 8, and the old 13 for a formula that many patients move |
| `end_to_end/test_upgrade.py` | 0.7.0 is now an earlier protocol, so its published studies take no late site | For those homes, yes. But no stored home has protocol 8, so **nothing tests a late answer after an upgrade within one protocol.** Restore that branch when homes of 0.8.0 are stored |
| `cohort/vetting/test_coding.py`, thousands of codes | "No warning of overlap" failed in 2 of 6 draws of 0.7.0, and became "the share is under 0.002" | It was weaker, since a warning in every draw would pass. Now most draws must also have no warning. Measured, 0 of 6 warn with 800 codes, and 1 of 6 with 4,000 |
| `whole_studies/test_open_biases.py`, a flat curve of costs | Its width was divided by the headline's, since in one seed both allow for 24 cut values | It was weaker, since both could double. A tester bounded the width itself again, for all but 2 of 100 seeds. Measured, only that seed passes the old limit |
| `disclosure/test_noise.py`, `told` | A site's own sums were compared in two different units. They are now in one, over 45 patients for 15 | Yes. The units depend only on the site's summary, so the old gap told nothing more. The limits stand. Measured for membership, the binary median is 1.22, 1.31, 1.32 and 1.31 over 15, 45, 120 and 200 patients, so 45 is no easier. The limit of 1.35 is close |
| `combining/judging/test_outranking.py`, a confounder for an eighth | Its data lie two standard errors from 0, in 0.7.0 too. It now requires the scarce sites to be set aside, and the estimate within one standard error of the others' | Yes |
| `combining/test_odd_summaries.py`, other units | "5 of 7 draws" became the root mean square of 12, under the same limits | About the same, and one far draw now counts |
| `combining/profiles/test_fourier.py`, a curve agrees with `predict` | The only deletion. Its body averaged over the wrong population, with a limit of 0.045. Its sibling took its name | Yes. The sibling's limit is 0.04 |

## More draws or more data, under the same limits

These failed by chance when a change redrew the noise, unless the row gives another reason.

| Test | Now | As strict? |
|---|---|---|
| `planning/test_stated_limits.py`, the mean over rows | 352 of 384 draws, for 88 of 96 | Yes. The share is the same, and the first 96 are among them. A true coverage of 88% passes about 1 time in 75, where it was 1 in 6 |
| `scoring/test_one_estimator.py`, either role | The mean of 4 data sets | Too wide and too narrow could cancel in that mean. It now averages the sizes of the gaps |
| `designs/test_own_wards.py` | The mean of 7 draws. It gains pairs, and loses the mark of W90 | Yes |
| `designs/test_grace.py`, the ages in Table 1 | The mean of 3 draws | Yes, for a bias |
| `learner/sparse/test_history_balance.py`, a true difference | 8,000 patients for 2,000 | Yes, for a bias |
| `learner/sparse/test_studies.py`, the histogram | The mean of 6 draws | Yes, for a bias |
| The same file, the count of flags | A test of its own: the median of 7 draws, at two sites | Yes, though no tiny site is among them |
| `learner/test_unadjusted_flags.py`, hospitals' traits | The median of 21 draws | Yes, for the usual draw |
| `learner/test_unadjusted_subgroups.py`, a profile | Twice the sites. It had also read two profiles from a table that sorts its rows | Yes |
| `cohort/vetting/test_constant_outcomes.py`, a filler of ones | Each of 6 draws, since the noise lets the site name the rarer value only in some | Stricter |
| `site/omop/test_budget_of_sets.py`, a concept without end | 300 people for 100. With 14 outcomes, which is near the threshold and now charged, the second study is held | For the account, yes. But the data changed to avoid a real cost to small sites |
| `disclosure/test_known_neighbour.py`, a covariate that leaves one patient out | 32 draws for 4. In 0.7.0, 2 of 16 sets of four failed | Yes, for a leak that shows in every draw. Over 192 further draws the two worlds differ by 0.015 |

## They pinned a bug, or behaviour that a fix changed

Each is as strict as before.

| Test | What it now expects |
|---|---|
| `designs/test_measures.py`, each patient's measures | A record that `any` has seen is kept. The cohort has `not_already_treated` |
| `data/omop/plain.py`, the oracle of several tests | An entry's treatment is history before day 0, and there is a column `not_already_treated` |
| `data/omop/test_stays.py`, two tests | A death in hospital and censoring at discharge both have the time 0.5, where they had 1 and 0 |
| `designs/test_grace.py`, two tests, and `data/omop/test_particulars.py`, the entry stay's discharge | Day 0 of a grace period has the time 0.5 |
| `data/omop/test_files.py`, another table is no part of an absent one | Two cases have their own test, which expects the unreadable file to be named |
| `coordinator/test_sites.py`, a withdrawal's refusal | The receipt has every summary that the site sent, and no refusal |
| `site/test_final_word.py`, a held study | The budget's flag comes after approval, and nothing is sent meanwhile |
| `end_to_end/test_screen.py`, one approval | Four printed studies, and not the series' file. A tester put back the check that the arms are shown |
| `site/loading/test_command.py`, the job's count | "The last refresh failed" |
| `site/loading/test_other_engines.py`, a database's faults | "has no table", for "shows no table" |
| `study/test_series.py`, `test_labels.py` and `test_changes.py`, four tests | Their outcomes name a time, since one with none is refused |
| `cohort/test_declarations.py`, a declared code | One profile at a time. It had relied on the order of a table's hashes |
| `whole_studies/random/test_every_figure.py`, a curve that reaches certainty | It passes, and has lost the mark of W91 |
| `site/tables/test_layouts.py`, `combining/test_stored_bundles.py`, `fixtures/rounds.json` | Layout 7, the hash of method 7, and the rounds' new bytes |
| `end_to_end/test_old_homes.py`, `faults/test_authorisation.py` | One more assertion each |

## They follow the code, and assert the same

| Tests | What moved |
|---|---|
| `designs/test_matching.py`, `exact/test_kernels.py`, `console/test_pages.py`, `coordinator/test_machine_memory.py`, `end_to_end/test_resizing.py`, `scoring/test_follow_up_shapes.py` | Functions' signatures |
| `data/omop/test_postgres.py`, `data/sources/test_as_meant.py`, `learner/test_pages.py`, `site/access/test_second_thoughts.py`, `site/loading/test_databases.py`, `site/loading/test_omop_files.py`, `site/tasks/test_limits.py` | The names that they patch |
| `learner/sparse/network.py` | It tells the stage which sites answered, as a coordinator does |
| `site/omop/test_site.py` | Its slow compiler forks its processes, so that the patch reaches them |
| `coordinator/state/test_roster.py`, `coordinator/toy.py`, `site/loading/homes.py` | Registrations state a protocol and declarations, and take their source from the loader |
