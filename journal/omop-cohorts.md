# Cohorts from OMOP tables

[Most of this work has since become quicker](omop-speed.md). The benchmarks that are named here run at commit `96112b11`.

## The problem

A site held one flat table, so another drug meant another index date and a new extract at every hospital: five manual steps each, after which
the first study no longer ran. None of 20 public multi-site protocols could be run as written. Networks keep dated events in the OMOP model, so the
study file now defines the cohort, and each site compiles it.

## Where the compiler sits

| Option | Verdict |
|---|---|
| A second pipeline for event data | Conditions, subgroups, coverage, Table 1, noise and the budget would all be written twice |
| Compile to Parquet, and ingest that as a flat table | Ingestion guesses at identifiers and kinds, which the compiler knows. It has no place for a sparse history, and 1,000 outcomes would be 2,000 dense columns |
| **Compile to a stored `Table`, and lower the study to a survival study of it** | Chosen. The first run on three coordinators needed no change to any statistic |

Three choices within that removed code that we had expected to write.

- **The design's rules are columns.** The table has everyone with a day 0, and lowering puts `one_drug_on_day_0 AND prior_observation AND ...` at the head
  of `cohort`. Attrition by rule, with its noise and small cells, in results and dry runs, is then the existing count by criterion.
- **The design holds no condition.** Variants that differ in `cohort` or subgroups share one compiled table.
- **Lowering is idempotent**, since the client, the coordinator and the site each parse the study.

An outcome's name had two meanings: its event, and in a condition "recorded before day 0". Results must be keyed by the name, so the event
keeps it, and conditions are rewritten to `prior_NAME`.

No analyst's text reaches SQL because none is needed. Sets are numbered by their place, ids go in as tables, and days as parameters or formatted integers.

## Is it right?

A plain implementation with sets of days, sharing no code with the compiler, agrees on every column and history of 12 random databases of 150
crowded patients, for new users, on treatment and an entry event. Eunomia gives OHDSI's 1,800 and 830 patients, 355 and 124 bleeds, and
crude hazard ratio of 1.34612.

Whole studies of Eunomia, with noise, against OHDSI's adjusted 1.13 (0.92 to 1.40):

| Sites | History | Hazard ratio |
|---|---|---|
| One | The default windows, of a year and a month | 1.32 (1.06 to 1.66) |
| One | With a window for all time | 1.15 (0.91 to 1.44) |
| Four PostgreSQL schemas | The same | 1.23 |

We expected the defaults to do. They miss the confounder, a peptic ulcer recorded years before. We guess that over four sites the lasso shrinks its weight, but did not look. With the
ulcer named in `covariates`, the four sites come within 0.1 of 1.13, and the test holds that. A later check found 1.17 with history alone, which the test now holds too.

On 48 made-up networks of three sites with a known effect of 0.079, the mean error was 0.002 (standard error 0.003) and 46 intervals covered. So it was with a negative control added,
and, at 0.004, with one site's laboratory in other units.

Where the rules were open, we chose:

| Question | Choice | Why |
|---|---|---|
| Death before day 0 | Fails prior observation | Death ends observation |
| A window that reaches past the period's start | History is cut there; a named set is not | "Recorded before day 0" is used to exclude, where more knowledge is safer |
| Two values on the last day | The largest | A mean's bits would depend on the order of rows |
| A concept that the vocabulary lacks | Refuses for the arms, outcome or cohort; otherwise blank, and named | Eunomia lacks a common negative control. One missing control should not cost a site |
| Which tables to search | The tables of history always, and others if the vocabulary puts a member there | Concepts move between domains, and old records stay where they were |

## Time and memory

Synthetic Parquet with 143 events a patient, 30,000 codes and 200 outcomes, from cached files. Each code was given nine ancestors, which makes about 590 flags a patient.
Four threads on a shared AMD EPYC whose load was between 13 and 56, so elapsed times are high. Each was measured once. `benchmarks/omop_cohort.py` prints the stages.

| Patients | Cohort | Core-seconds | Elapsed | Finding patients | Reading records | Ancestors | Peak MiB | Stored MiB |
|---|---|---|---|---|---|---|---|---|
| 1M | 57,461 | 8.0 | 3.3 s | 0.8 | 4.4 | 1.8 | 605 | 95 |
| 1M | 287,711 | 27.5 | 10.9 s | 1.3 | 14.3 | 9.5 | 1,020 | 473 |
| 8M, 1.14 billion events | 460,967 | 78 | 29 s | 5.9 | 49 | 18 | 1,162 | 758 |
| 8M | 2,300,348 | 295 | 100 s | 12.9 | 136 | 96 | 1,423 | 3,787 |

DuckDB's limit was about 800 MiB. The process took up to 1.75 times that, so a site gives the engine 40% of its memory. With the default 1,024 MB and two cores, a real
site answered a whole study of the 287,711 in 29 seconds, with a peak of 669 MiB. We have not measured cold files, or PostgreSQL beyond Eunomia.

**Roofline, at 1M patients.** Decoding the three needed columns of every event takes 2.5 core-seconds, and reading the records of the smallest cohort (5,749) took 2.9. So a small
cohort is at the floor that Parquet sets, and only a sorted private copy would lower it. For the 25% cohort, reading is six times the floor. We have not
profiled why; the join with the cohort, two membership tests and a temporary table of 22 bytes a record are the candidates. Ancestors cost 9.5 core-seconds for 116M entries,
or 82 ns each, where one sort of 64-bit words takes 8.5 ns a word. That stage has one thread, so it is half of the elapsed time, and is the first thing to mend.

## A whole study at 8M patients

`omop-large`'s first hospital has 8M patients and 2.49 billion events, in 9.3 GiB of cached Parquet. `benchmarks/omop_site.py` ran `fedeffect run` on it, pinned to four cores of an AMD EPYC, with
`memory_mb = 2048`. Other work shared those cores, at a load of 55 to 160 on 32, so the command got about two and a half. Each cell is elapsed seconds, then core-seconds, from one run.

| Step | 6% cohort | The same, 180 outcomes | 25% with a day 0 |
|---|---|---|---|
| Patients in the cohort | 480,171 | | 1,786,926 of 2.0M |
| Starting and registering, once for each version of the tables | 20, 56 | 23, 60 | 25, 59 |
| Compiling and Profile | 53, 165 | 75, 200 | 133, 386 |
| Fitting | 48, 81 | 64, 84 | 66, 121 |
| Census and Score | 16, 28 | 30, 41 | 67, 117 |
| **The whole command** | **136, 330** | 193, 384 | **290, 683** |
| Peak MiB: the largest process; all processes | 1,129; 1,404 | 1,161; 1,413 | 1,332; 1,607 |
| Peak MiB of disk | 1,183 | 2,427 | 4,606 |

An earlier run of the first column, at a load of 150 and before the changes below, took 190 seconds for 326 core-seconds. So three minutes holds only if the site gets two cores or more.

Of the 6% cohort's 137 core-seconds of compiling, reading its records takes 77, ancestors 22, counting the outcomes in the whole database 14, follow-up with the search for outages 12, and the arms 6.
The table of conditions is thus scanned three times, and every table twice at registration. Fitting keeps under two cores busy. Those are the next things to mend.

**Memory was bounded, but disk was large.** The 25% cohort passed the 5,700 MiB that we could give it. DuckDB spills a temporary table almost as it is:

| Where 60M records go | MiB | Core-seconds to write | To scan |
|---|---|---|---|
| A table in memory, which spills | 861 | 7.7 | 2.2 |
| The same, attached with `COMPRESS` | 870 | 7.0 | 2.4 |
| **A database file** | 375 | 12.8 | 0.6 |

The file alone took the 6% cohort from 3,885 MiB of disk to 1,174, and from 163 core-seconds to 137, since the records are scanned several times. The 25% cohort still passed 5,700 MiB. Sorting its history in eight parts brought it to 4,606.

**The answer.** The true risk difference is -0.0177, and the estimate -0.0173 (-0.0205 to -0.0141). The true hazard ratio is 0.819, and the estimate 0.795 (0.768 to 0.822). The cohort is within 3 patients of the truth.
But of the 179 other outcomes, **only 162 intervals cover (90.5%)**: 70 of 79 secondary outcomes and 92 of 100 negative controls. Their errors average +0.43 standard errors, with a spread of 1.1. We take that for confounding
that the weights leave, since the worst flags still differ by 0.06, but did not test it. It is one draw, and its outcomes share their weights. The 25% cohort pools several drugs, and has no truth.

## A refresh that pauses

The hospital now [says when an export is whole](refresh.md), which replaced this guess.

Files that changed during a compilation were caught, but half-replaced files that lay still looked finished.

| Option | Fault |
|---|---|
| Wait until the files have been still for some time | A refresh that has crashed is still for ever |
| A marker file | The default stays unsafe |
| Wait until every table has changed | It holds up a hospital that corrects one table, or copies only what differs |
| Compare the files' sizes | It holds up a smaller extract, and misses a table that is merely old |
| **Compare each table's coverage with the last whole version's** | Chosen. It costs a scan for each version, and misses a loss of under a tenth |

Coverage is the share of 50,000 people's observed years that hold a record. It falls if a table is missing, cut short, lacks new people or years, or has other patient ids, and roughly in proportion to the harm.
A smaller extract leaves it alone. We reasoned out the first four options and did not build them. The first version that a site sees is taken as whole, and PostgreSQL is not checked.

## Fixing the sparse columns

The request must fix the columns, a late site must need nothing else, and no list may show a rare code.

| Option | Fault |
|---|---|
| Each site lists its common concepts | A site of 400 patients can list only what 5% have, so a network of small sites loses the rest. A list's length tells something too |
| The coordinator lists the vocabulary | It has none, and there are millions of concepts |
| **Hash concepts into cells, add the sites' counts, and list the cells whose total is common** | Concepts collide |

So we measured collisions (`paths/omop_cells.py`): 48,897 patients, 28,138 concepts with 50 patients or more, 400 flags that drive treatment, no effect, and one pooled ridge fit.
Bias is the root mean square of 100 log risk ratios, over three worlds. Unadjusted it is 0.309.

| Bits | Common concepts that share a cell | Bias |
|---|---|---|
| No hashing | 0 | 0.1071 |
| 20 | 3% | 0.1072 |
| 18 | 11% | 0.1074 |
| 16 | 35% | 0.1080 |
| 14 | 82% | 0.1092 |
| 12 | 100% | 0.1147 |

Collisions cost next to nothing here, and far less than we guessed, probably since a concept is also seen through its ancestors, and mostly meets a rarer one. The penalty was not tuned, and its own
bias may hide a small loss. Entries are stored in the order of the hash, so a request may choose any number of bits and rows come out sorted. Reading flags takes 32 ns each.

## A prior main outcome

At first it was a rule of the cohort, so it also left the patient out of every other outcome. It still is for attrition, Table 1 and a site's rows. But where a study has other
outcomes, sites drop that rule for the rows that they model, and mask those patients in the main outcome's sums. The rule's flag then joins the covariates. Otherwise a drug
that is given to those who have bled would be weighted wrongly in both populations. Without noise, each outcome has exactly the patients and events of a study of its own.

## Measurements

The values of common measurements are dense covariates, so sites must agree which. A round of its own would make every study wait twice for stragglers, and a
choice made at registration describes the hospital and not the cohort. Instead each site describes its 24 commonest in Profile, and the planner appends the network's to the
covariates. A cohort stores the latest value of every measurement, so any choice can be served.

Each unit is a column. **Our first version then failed a sound study:** two of six sites used µmol/L, so every site "lacked" one column, and all were set aside. A blank in these
columns now means "not measured". The same network gives 0.061 in two units, and 0.063 in one.

## The privacy budget

The budget regresses an analyst's recent sums on one table, by column name. Here each study has its own table, and the analyst chooses the names, so a new name or horizon
would have made a fresh start. Naming columns by their ids fails too, as one idle id changes the name. Treating all outcomes as one secret would add up 64 negative controls as if they were one
asked 64 times. So earlier cohorts are kept, and joined to the new one by patient, and two columns count as one if their resolved sets overlap. Twelve studies that renamed the outcome and moved the horizon each time
were all answered, and when every other one left out one patient, the series was held. The noise's key is the compiled cohort's hash, so a changed design does draw fresh noise. The budget is what bounds that.

## Absent sites

An absent site counted at all of its people, twenty times its cohort or more, so no coverage rule could have been met without it. A site now registers noisy counts of its common concepts, from
50,000 people, in a fixed 256 KiB. Their upper bounds stand for the cohort, and analysts search the same list. It takes 9 seconds at 8M patients.

## A deadlock

One compilation runs at a time. A second task waited for it in a loop with a checkpoint, so that it could be cancelled. But a checkpoint marks a task as moving, and a late task pauses for any
that moves, so a late task that held the compiler waited for ever. The waiting task now simply blocks, which the scheduler takes for stalled.
