# An outside check of streams, the store and the new designs

Sites now keep one stream to a coordinator, answers travel in segments, etcd is gone, catch-up and restores have changed, and OMOP tables are loaded into a store.
Episodes, measures, matching and grace periods are new too. This check was made from the manual alone, by someone who wrote none of that code.

No acknowledged estimate was lost, stale, partial or counted twice, and no design was shown to be biased. One outside case fails, and some exports were slow.
The runs are short, and shared four busy cores, so they say little about waits.

## The promises

| | Promise | Checked by |
|---|---|---|
| 1 | An acknowledged estimate is on a majority with its summaries, and no crash loses it | Reading every version from every coordinator after the faults |
| 2 | It uses one summary a site, from one round, and recomputes bit for bit | Hashes in every bundle and in the sites' logs, offline audits, and the digests of repeats |
| 3 | An unreachable site is waited for or marked | The coverage rule against true counts; a reason for each absence |
| 4 | A reader sees the latest estimate or a pending state | The order of all calls; silence from a coordinator that is cut off |
| 5 | Only summaries of a fixed size leave a site | Their sizes, in run 4 alone. A client's record cannot show the rest |
| | A retry never counts twice, and a refresh never mixes two extracts | Each site's rows against those of the extract that the result names |
| | One key names one study, a study has one ending, and every study ends | The record, and a last listing from each coordinator |

[The manual](../docs/promises.md) has the 39 checks of run 4. The other runs used a separate recorder and checker, with each coordinator in its own network namespace.
They lost the fault that stopped etcd. They gained `site refresh`, and an OMOP reload that swaps a hospital's tables for other patients, and in two of three kills the refresh or the site meanwhile. No rule was eased.

## The runs

| Run | Commit | Network | Load | Calls | Faults | Studies | Versions (audited) | Distinct intervals that hold the truth |
|---|---|---|---|---|---|---|---|---|
| 1 | `98fd9df54` | 3 coordinators, 7 flat sites, sealed | 300 s | 3,420 | 35 | 90 | 97 (12) | 96 of 96 |
| 2 | `98fd9df54` | 3, and 5 OMOP sites, with 9 reloads | 300 s | 2,747 | 41 | 52 | 46 (12) | 42 of 43 |
| 3 | `98fd9df54` | 5, and 7 flat sites, two unsealed | 240 s | 2,650 | 34 | 55 | 57 (12) | 54 of 56 |
| 4 | `7a601bdcb` | `benchmarks.promises local`, seed 41 | 260 s | 9,080 | 10, and 32 at sites | 81 | 23 (23) | Not measured |
| 5 | `4e83f9719` | As run 2, with a grace period and 4 reloads | 170 s | 1,685 | 26 | 38 | 39 (12) | 29 of 29 |

A run's estimates share their patients, so the last column is no measure of coverage. The faults were kills, pauses, cuts of each kind, old, empty, full and damaged disks, restores, lost keys and withdrawals.

Run 4 passed every check. Its probe's longest read took 4.8 s, and its longest write 9.4 s. The separate checker exited with a failure in each of the other four, for these causes:

| It flagged | Runs | Cause |
|---|---|---|
| A pending study's round went back to 0 (6 studies), or a later version had another round (22) | 1, 2, 3, 5 | Each has a `plan discarded` in a coordinator's log, as [the manual](../docs/rounds.md#sites-that-miss-planning) allows. The checker has no such exception |
| A site declined, having lost the study's table (8 studies) | 2, 3 | The one site of each run had refreshed and then withdrawn, which deletes its copies, and rejoined. In one, version 2 lacks a site of version 1, and says so |
| Two tiny sites were `not_estimable` | 3 | They were the only sealed sites in that version, and their total was under the floor |
| A submission got 400 (3 calls) | 1, 2 | It required a site that had withdrawn. See the finds |
| An export passed the client's 8 s at a sound coordinator | 2 | Not known. See the finds |

Plans are discarded often when most sites pause for seconds and `wait_s` is short: 17 of run 2's 42 studies that were not dry runs. Each costs a second plan.

### The outside cases

The folders `ledger`, `faults`, `rounds`, `decisions` and `stalls` ran once on `98fd9df54`, four at a time on two cores, without the two of etcd. Of 81, 72 were right, 4 skipped for want of an old release, and 5 wrong.

| Case | Why |
|---|---|
| `queue_and_restore`, `new_authority_revives_old_decisions`, `first_plan_loses_envelopes` | They [fail by design](outside-cases-of-0.7.0.md) |
| `dry_run_reuses_unvetted_answer` | Its sites show as online for 4 s after they stop, so its dry run began while they were still starting, and listed them as absent. That race also shows before streams. Alone, on `4e83f9719`, it passed |
| `backlog_starves` | A second analyst's small study missed its limit behind 100 of another's. It failed twice more alone on two cores, on `4e83f9719`, and once there on the code from before these changes. It was not run on idle cores |

## The designs, on data with a known truth

The tables were written apart from `fedeffect synth`: 3 hospitals of 10,000 patients, with transfers, readmissions, deaths in hospital, decoy diagnoses and tests that are missing by arm. Rows marked * are from another draw, of one hospital.

| Study | Estimate (95% interval) | Truth |
|---|---|---|
| A primary diagnosis during a stay | -0.058 (-0.066 to -0.049) | -0.059 |
| A low value that an earlier one confirms, as a secondary outcome | -0.061 (-0.068 to -0.054) | -0.067 |
| The first, in five strata | -0.054 (-0.065 to -0.046) | -0.059 |
| The first, matched 1 to 1 | -0.064 (-0.074 to -0.054) | -0.070 in all the treated |
| A measure | -0.578 (-0.606 to -0.551) | -0.588 |
| A measure, matched | **-0.537 (-0.566 to -0.512)** | -0.576 |
| The same with another seed and a late site | -0.562 (-0.593 to -0.536) | -0.573 |
| The same* | -0.609 (-0.637 to -0.582) | -0.617 |
| Readmission, for every stay | -0.068 (-0.074 to -0.062) | -0.072 |
| Grace period: death | -0.054 (-0.064 to -0.045) | -0.052 |
| Grace period: bleeding | 0.060 (0.052 to 0.069) | 0.066 |
| Grace period: readmission from discharge | -0.059 (-0.072 to -0.047) | -0.066 |
| Grace period: a measure* | -0.415 (-0.435 to -0.395) | -0.4 |

The one miss did not recur, but all three matched measures err towards zero, and three draws cannot rule out a small bias. Grace periods in which some patients never start failed the check of overlap, and said why.

- The README's first study and the tutorial on stays gave what they say.
- On Eunomia, `fedeffect episodes` gave the published 1,800, 830 and 479. Five strata gave a hazard ratio of 1.22 (0.95 to 1.51) at one year, beside the published 1.13 over all follow-up.
- Delta tables with a history, and DuckDB files, gave the digest of the same rows in Parquet, for flat and OMOP tables.
- A screen of 16 arms published all 120 pairs, and 111 intervals held the truth.
- Of 38 ways to save one OMOP table as CSV, none was misread. Six were refused with their cause.
- Of 61 mistaken or odd studies, 54 were refused at once, and 6 were told of a cause by the sites or by a warning. The other was valid. Nine files kept their meaning through the console's form.

## The finds

| Find | State |
|---|---|
| One analyst's backlog delays another's study (`backlog_starves`) | Fixed: [the coordinator's workers were not shared among analysts](the-long-tail.md#a-backlog-of-estimates) |
| A bundle's export took 5 to 6 s four times, and over 8 s twice, while other calls there took under a second. A guess is that it queues behind planning for a worker | **Open**, and the cause is unconfirmed |
| After `site withdraw` and `site rejoin`, a site with a whole record warned `record_lost`, and logged refusals that it never sent | Fixed in `2d62af53a`† |
| Requiring a withdrawn site gives "Unknown required site 'mid3'. Did you mean 'mid2'?", which names another hospital | **Open** |
| `fedeffect episodes` asks for `date_order`, but takes no settings of a source | **Open** |
| Given a folder of several hospitals, it says that the folder lacks the table `person` | **Open** on `99bbac3b2` |
| It was silent about an id that the vocabulary lacks, and refused a definition saved from WebAPI | Fixed in `d7e353a24`, and tried again |
| A value of the wrong type did not name its concept set. A `position` on a drug, or a `value` on a condition, was blamed on the hospital | Addressed in `d7e353a24`† |
| A grace period's report said "intention-to-treat", and listed days after day 0 as baseline. A test's value was queued as a binary outcome | Fixed in `645c425c8`† |
| A warning advised an `estimand` that a grace period refuses | Fixed in `4e83f9719`† |
| The README said that matching is not offered, and a page that OMOP studies cannot have a row for each stay | Fixed |

† Not tried again by this check. One find was wrong: the line `stuck: disk_full` in each site's release log is [written in advance](../docs/hospital.md#when-something-breaks), and not sent.

## Not tried

- Power cuts, slow disks, packet loss and clock jumps (`--hosts`); `--repeats` and `--cold`; upgrades from an old release; separate machines; more than 8 sites.
- A site large enough to use its child process or to spill, and a refresh that takes more than seconds.
- Confounding that changes within a grace period, `stockpile`, `without`, proxies with measures, ADBC and ODBC, and a screen of OMOP tables or one that needs approval.
- Building a study by typing into the console. Files were opened and saved there, and results read.
- The changes after `4e83f9719`.
