# A first operation of sealed sums, decisions and OMOP sites

The faults below are in the state that they had at `5d0da663`. Since then, OMOP sites that do not record the outcome or cannot see a confounder are dealt with
(`bugs/omop-unrecorded-outcome.md`, `bugs/omop-unseen-confounders.md`), and a declared blank settles an outcome of ones.

## The question

Sealed sums, the log of decisions, the data dictionary, OMOP sites and the frozen methods had been tested only by their authors.
Do the manual's promises hold when they are used together, through the public commands, while nodes fail? A model that wrote none of
the code ran these trials. All nodes were processes on loopback, on a 32-core machine with a load of 60 to 170, so no timing is reported.

The flat tables were five of `demo`'s hospitals at scale 0.15, with 300 to 4,172 rows and a true effect near -0.03. The OMOP hospitals
were five of 40 to 5,000 people, with 30 conditions of which three confound, censoring, competing death, and no vocabulary unless stated.
Their true risk difference is -0.079, and the sound tables give -0.092 (-0.109 to -0.075).

## Faults found

| | Fault | Seen at | State at `5d0da663` |
|---|---|---|---|
| 1 | **Wrong answer.** The largest OMOP site's policy bars the three confounders. The result is -0.059 (-0.076 to -0.042), with every site included and no warning | `dab32f72` | Open |
| 2 | **Wrong answer.** An OMOP site with 30% of the patients has an empty table of conditions, and so no outcome. It is included with an effect of 0, which gives -0.058 (-0.073 to -0.044) and no warning. If only the outcome's records are missing, the headline is -0.060, in an interval that is widened to cover | `dab32f72` | Open |
| 3 | **Wrong answer.** At a site with no `concept` table, a policy that denies the outcome's domain, or a missing table of that domain, acts as in 2. The manual says that the site declines, and with a vocabulary it does. Together with 1 the result was -0.033 (-0.048 to -0.019), with no warning | `dab32f72` | Not tried again |
| 4 | **Wrong answer.** The largest site's conditions stop in 2017, while its observation periods go on. The result is -0.060 (-0.075 to -0.045), with no warning | `920ba2b0` | Not tried again |
| 5 | **Lost decision.** After `network grow`, a site rightly stopped sealing. Its standby, which had never answered, took over and sealed to all five coordinators, though nobody had accepted them | `dab32f72` | Fixed by `8ddee220`, and checked |
| 6 | **Another digest.** A site answered Profile, missed Census and returned, so the study was planned again. Both plans asked the same Census, whose second opening had other noise. With `missed_planning` empty, the estimate was -0.0342 and its repeat's -0.0316 | `bf0b9bf1` | Fixed by `6192fad9`, and checked |
| 7 | If the coordinators shrink during a round, a site that has sent a sealed summary sends a second, unsealed one. That fails `sites_log_what_they_sent`, 19 times in one run. Whether the budget counts the second was not checked | `920ba2b0` | Not tried again |
| 8 | A site whose batch is under the floor is `not_estimable`, but the result names its summary. That fails `one_summary_a_site`, 4 times in the same run | `920ba2b0` | Not tried again |
| 9 | A site whose outcome is 1 or blank is refused as "the other way round", even with `blank = "zero"` declared. The remedy that it prints is `checked` | `dab32f72` | Open |
| 10 | A site that starts with an empty `data` folder while its table is out of reach exits, where the manual says that it waits. So does 0.4.0 | `dab32f72` | Not tried again |

Two messages mislead. An OMOP site declines a flat study because its "policy does not allow the column", which no policy could. A site
that bars a concept during a study says that it "no longer has the version of its table". The manual did not say how to add a standby, and now does.

Faults 1 to 4 are of one kind. A flat table's column is compared with the other sites', but nothing compares what OMOP sites can see of
an outcome or of a patient's history.

## Sealed studies under faults

A script kept two studies pending on `up --replicas 3`, one strict and one lenient, and read recent ones throughout. It struck one node at a
time with `kill -9`, a pause, an empty data folder, a lost envelope key or 14 s of absence. It also killed all coordinators at once, with
and without the loss of two keys. The last two runs added `site_secret`, withdrawals and rejoinings.

| Tables | Commit | Faults | Studies | Reads | Versions, all audited | With a site missing | Repeats with the same digest |
|---|---|---|---|---|---|---|---|
| Flat | `bf0b9bf1` | 16 | 25 | 2,142 | 31 | 6 | 15 of 15 |
| OMOP | `bf0b9bf1` | 16 | 25 | 2,280 | 29 | 5 | 15 of 16 (fault 6) |
| Flat | `920ba2b0` | 20 | 55 | 3,166 | 63 | 12 | 26 of 26 |
| OMOP | `3c1b10e6` | 13 | 26 | 1,982 | 33 | 11 | 5 of 5 |

No version was lost, changed or stale, and every missing site was named in a warning. None of the 11 versions that were published while a site
was withdrawn included it. Every study ended. One failed, rightly, as a site with 30% of its patients withdrew. All 156 intervals held the
truth, but they are of two sets of rows, so that is no measure of coverage.

`benchmarks.promises local` ran twice, with `--coordinators 3 --faults 10 --submitters 1`.

| Studies | Commit | Seed | Calls | Versions, all audited | Checks passed |
|---|---|---|---|---|---|
| Its own, which set no `estimand` | `dab32f72` | 7 | 13,773 | 122 | 37 of 37. Fault 10 ended the run with an error, so its record was checked apart |
| With `estimand = "ate"` added to each | `920ba2b0` | 8 | 16,368 | 48 | 35 of 37 (faults 7 and 8) |

## What else held

- **Upgrades.** Homes of 0.4.0 with one and three coordinators opened. Published results kept their digests, a pending study finished, old
  bundles audited and predicted the same bytes, and old backups restored. A deployed network kept a withdrawal, a rejoining and a stricter policy
  through the upgrade, old site disks and an old backup. So did a withdrawal that a 0.4.0 site sent to upgraded coordinators.
- **Decisions.** A withdrawal made while all coordinators were down reached the standby. After a restore on new machines, every running site waited for
  `site rejoin`. Barred concepts and `seal = false` outlasted an old disk. A standby took over with the other machine's floor, noise and denied columns.
- **Late sites.** A late discordant site, and then a withdrawal, gave versions 2 and 3, which audited. After a restore with a withdrawal and all envelope
  keys lost, a study kept version 1 and closed with the cause.
- **Sources.** A study kept its cohort when the OMOP folder was replaced or `[source]` edited, and the next study used the new rows.
- **The dictionary.** With 999 declared as missing in up to 60% of a confounder, four designs gave headlines within 2 of those from true blanks, for a truth of -200.

## Wrong guesses

- The sound OMOP tables give a hazard ratio of 0.53 (0.47 to 0.59), where 0.6 was drawn. Weighting by the true propensities gives a rate ratio of 0.54, so it is the draw.
- Fault 6 first looked like any second plan. A site that misses Profile too does not cause it.
- A running standby's `policy.toml` stays as it was when the other machine's is tightened. It is cut when the standby takes over, before it answers.

## Not tried

Partitions, power cuts and separate machines; five coordinators under faults; Paxos; PostgreSQL sources; old disks on most coordinators; tables of over 30,000 rows in all.
