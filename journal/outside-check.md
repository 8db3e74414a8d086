# Checking the promises from a client's record

The simulator runs the production logic, but with our own idea of disks, links and etcd. So the promises are also
checked with none of that: real processes, and only what clients were told. The checks were written from the promises
and the manual, without reading the coordinator's rules. [Noise](#checking-noisy-summaries) supersedes what is said here of exact counts,
differencing histories and refreshed tables.

## No search for a linearization

A general checker, such as Porcupine or Knossos, searches orders of concurrent calls. Here a study's status only moves
forward (pending, ended, more versions, closed), and studies are independent. So it is enough that each call sees at
least as much as every call that ended before it began, which is a sort and a running maximum. That needs one clock,
so every client lives in one process. The recorder logs its own stalls, so that they are not blamed on the network.

## What makes a wrong answer likely to be seen

- **Pinned readers.** The fail-over client leaves a cut-off coordinator, which is the one that might be stale. So one
  reader stays on each, and mostly asks for what somebody has just seen change.
- **Two studies under one key,** sent to two coordinators at once. A plain retry cannot tell a write-once record from
  one that is overwritten with the same value.
- **A probe that writes.** Repeating a key is only a read, and would show no outage while the arbiter is down. Each
  probe is a new study, cancelled at once. Its cost surprised me: sites start on each one, and on a crowded machine
  spent 0.15-0.4 s of wall time on it. I cut the rate from 3.3 to 2.5 a second.
- **Several probe clients, renewed.** A client stays with the coordinator that last answered, so after a few faults
  a single one sits where nothing happens.
- **A control.** Doctored records show that each check can fail, but not that the workload would meet a real loss.
  Rolling all three disks back, which is not tolerated, gave 148 reports of loss and one of a stale read, in 46 s.

## Faults on one machine

| Fault | First tried | Kept |
|---|---|---|
| Partitions | TCP relays between the ledgers, which need no root. They cannot cut etcd, whose members must agree on each other's addresses, and they never lose a packet | A network namespace a node, and nftables |
| Power loss | `kill -9`, after which the page cache still holds every unsynced write, and peers get a reset | Drop the node's packets, shut its ext4 image down without flushing, and mount it again. A trial file lost its unsynced tail, and an unsynced file vanished |
| Clock skew | libfaketime 0.9.10. With the monotonic clock left alone, Python 3.11's `time.sleep` fails with EINVAL | A preloaded offset of 30 lines. etcd, being Go, keeps the true time |
| A slow disk | | `fsfreeze` in bursts of 0.3 to 3 s |

Two of my own mistakes looked like the product's. A paused site died of SIGHUP, because it shared a process group with
a shell that had exited; each node now has its own. And 35 studies failed when I updated the code under a running
network, so that restarted sites sent summaries of a newer shape.

## What it found

- **The second silent coordinator cost 5.6 s,** where the first cost 1.3 s. A ping that finished after a pause was taken
  for a slow link, and stretched the timeout for every coordinator. Tests with one fault each could not see it. After
  the fix, three pauses in a row cost 1.2 s each.
- **A study that waits for every site can have two digests.** Sites that lost their disks lost their differencing
  history, and then released what they had declined or withheld. So a digest depends on each site's history as well
  as on its rows. The check stays, and fails on `meridian` when sites' disks are emptied.
- **A site that started on a full disk exited,** though a running one rode it out. It took two faults in a row on one
  site, and ended three long runs before their sweeps. Nodes now wait for room, and the nemesis finishes its record
  before it reports a crash.
- **A return costs more than a death, and more with etcd,** which starts a new cluster for each epoch
  ([figures](#on-one-machine)). Once, two of five were cut off 2.5 s into an epoch, and no write succeeded
  for its first 5.5 s. Probably the cluster had not formed yet; I did not confirm it.

The probe was heavier than I had planned: with 40 sites, 3,456 of 4,084 summaries were Profile rounds, mostly for studies
that it had already cancelled. The long run on one machine therefore submits a probe every 1.5 s.

## Runs of release 0.1

### On one machine

Five coordinators with `--hosts`, on seven cores of a busy machine that the sites and clients shared.

In 30 minutes with etcd, 40 sites and five of them impaired at a time, 123 faults of all 17 kinds struck the
coordinators. Every check passed, over 76,191 calls, 227 studies and 481 versions, of which 336 had absent sites. The 2 s
target was missed on these crowded cores: some call took longer after 4 of 28 single deaths (worst 3.4 s), and after 14
of 28 single returns (worst 9.2 s). A coordinator with an empty disk took up to 47 s to serve again.

Each arbiter also met the same 48 faults, one run after the other, with eight sites. Every check passed in both. The
table gives the probe's longest call in each fault, in seconds: the median, the worst, and how many were over 2 s.

| Coordinators | etcd | Paxos |
|---|---|---|
| One dies | 0.5, 1.4 (0 of 11) | 0.5, 1.3 (0 of 11) |
| One rejoins | 0.9, 2.3 (2 of 11) | 0.3, 1.1 (0 of 11) |
| One is cut off, half connected or paused | 1.3, 1.8 (0 of 15) | 1.3, 2.1 (2 of 15) |
| Two die | 0.5, 1.8 (0 of 7) | 0.3, 2.0 (0 of 7) |
| Two rejoin | 3.1, 7.5 (5 of 7) | 0.9, 2.0 (0 of 7) |
| Two are cut off, half connected or paused | 1.8, 2.4 (1 of 9) | 1.7, 1.9 (0 of 9) |

The machine was quieter during Paxos's run: a read, which uses no arbiter, took 14 ms against 26. When both ran at once
and the cores were saturated, one coordinator's return took over 2 s in 8 of 12 cases with etcd, and 6 of 13 with Paxos.

### Both arbiters on separate machines

The machines and sites are [those of the later run](#the-later-run-on-separate-machines). In 32 minutes, 41 faults struck the coordinators, and
all 28 checks passed with both. With etcd there were 118,936 calls, 269 studies and 371 versions, 245 with absent sites. With Paxos there were 118,170, 243, 332 and 211.
The table gives the probe's longest call in each fault, in seconds: the median, the worst, and in brackets how many were over 2 s. "After" is the 6 to 45 s
that follow the fault's end.

Each machine runs two networks, one with each arbiter, so both meet the same faults at the same moments, and the
coordinators' cores are often 90-100% busy. This is an earlier build, whose clients ask no second coordinator while the first
answers pings. That is why a slow disk costs so much here.

| Fault | Times | etcd, during | Paxos, during | etcd, after | Paxos, after |
|---|---|---|---|---|---|
| One is killed or loses power | 13 | 1.6, 3.3 (5) | 1.2, 3.3 (3) | 1.3, 3.2 (4) | 1.4, 2.4 (2) |
| One returns with an old or empty disk, or is replaced | 4 | 2.3, 4.1 (3) | 1.4, 2.3 (1) | 1.9, 2.6 (2) | 1.9, 2.4 (2) |
| One is paused | 3 | 1.4, 1.8 (0) | 1.3, 1.9 (0) | 0.8, 1.0 (0) | 1.0, 1.4 (0) |
| One is cut off | 7 | 1.3, 1.8 (0) | 1.7, 2.6 (3) | 1.0, 1.5 (0) | 1.0, 2.1 (1) |
| One is cut off one way | 5 | 1.3, 2.2 (2) | 1.9, 3.3 (2) | 1.7, 3.9 (2) | 1.2, 2.2 (1) |
| One has a slow disk | 5 | 13.3, 23.6 (5) | 8.5, 21.8 (4) | 1.4, 2.3 (2) | 2.0, 5.1 (2) |
| Two are cut off | 1 | 2.3 | 2.4 | 1.9 | 1.6 |
| Two are cut from two, and the fifth reaches all | 1 | 3.1 | 0.8 | 2.4 | 3.8 |
| No majority for 12 s | 1 | 11.4 | 11.5 | 2.0 | 1.8 |
| All lose power for 5 s | 1 | 12.4 | 11.3 | 2.1 | 1.7 |

The arbiters cannot be told apart. On cores this busy **the 2 s target is missed,** during 10 of the first five rows' 32
faults with etcd and 9 with Paxos. Even between faults, 18 and 9 of about 2,750 writes take over 2 s.

### The later run on separate machines

This is as recorded in commit `342ac94`. Five coordinators with etcd run on five 2-core machines,
40 sites on 35 one-core machines, and the clients on another. Power cuts drop unsynced writes, and one coordinator's clock
is two days ahead. Throughout, one site has 400 ms of delay and 10% loss, one a 2 Mbit/s link that repeats and reorders
packets, one a slow disk and one a clock three hours ahead, and one or two are paused or off. The tables are small
(`meridian` at scale 0.002), so about five sites in each version decline or have too few patients.

In 21 minutes, 30 faults struck the coordinators. All 28 checks of that time passed, over 89,131 calls, 282 studies and 403
versions, of which 256 had absent sites. The table gives the probe's longest call in each fault, in seconds: the median and
the worst. "After" is the 6 to 45 s that follow the fault's end.

| Fault | Times | During | After |
|---|---|---|---|
| One is killed or loses power | 10 | 0.5, 0.6 | 0.6, 1.1 |
| One returns with an old or empty disk | 4 | 0.8, 1.0 | 0.7, 0.9 |
| One is paused | 3 | 1.1, 1.2 | 0.4, 0.5 |
| One is cut off | 2 | 1.1, 1.1 | 0.6, 0.9 |
| One is cut off one way | 2 | 0.8, 0.9 | 0.6, 0.6 |
| One has a slow disk | 5 | 1.1, 1.1 | 0.4, 1.0 |
| Two are cut off | 1 | 2.2 | 0.5 |
| Two are cut from two, and the fifth reaches all | 1 | 1.1 | 0.5 |
| No majority for 12 s | 1 | 10.6, when the client gives up | 0.7 |
| All lose power for 5 s | 1 | 8.9 | 1.1 |

The 2 s target holds in all 26 faults of one coordinator. A restarted one serves again in 2.6 s at the median, and with an old or empty
disk in up to 23 s.

## A second reading

The promises were later listed again from the manual alone, and compared with the checker. That added eight checks. The largest gap: a site that
*declined* because of a fault passed as a marked absence, though it never comes back and a strict study goes on without it. Also, nothing
tied a summary to one round, and nothing noticed a client that gave up beside a serving coordinator. The 32-minute records passed all eight.

## A slow disk, on separate machines

With one coordinator's disk throttled, a client waited over 2 s in 9 of 10 cases, and up to 23.6 s, with either arbiter. The readers pinned to the
other four were answered within 1.8 s throughout, so the ledger was not waiting for the slow one. Its own clients were: they judge a slow call by
pings, and a ping touches no disk. The simulator could not see this, because its scenario asks only the healthy replicas.

An analyst's call now goes to a second coordinator too once it is 1 s overdue. Sites' calls do not, since doubling a thousand of them would turn a busy
spell into an overload. Failing the ping during a slow sync would also move the sites; it was not built.

On the same machines afterwards, five slow disks cost the probe at most 1.1 s. That run had one network and not two, so its cores were freer. But readers
pinned to the slow coordinator still waited up to 5.9 s, so the gain is not only that.

## Large sites and their caches

Release 0.2 gave sites a helper process, working files that studies share, stored answers for near-repeats and rounds that train a network.
The checker passed on it at once, and that meant little: its tables had at most 2,000 rows, and none of those starts below 50,000.
So it gained `--repeats`, and I read the nodes' logs to see that each part had been reached.

- **Twins cannot check a cache.** The second twin is answered from what the first stored, so they agree even if both are wrong. `--cold` runs
  each strict study again, alone in a new network.
- **Two seeds were too few.** The first large run's 19 strict studies were six distinct ones, so faults struck little computing. The seed now moves on.
- **A refreshed table differs only in a column that no study reads,** so that the true counts and the digest stay known. That tests pins and
  rebuilding, but could not show a stale cache. For that I once replaced all of a warm network's tables by other patients. Two studies that it had
  already answered then gave the digests of a new network.
- **A snapshot did not survive a power cut.** Snapshots were not synced, "since they can be rebuilt". They cannot once the table is replaced, and
  the pin that names one *was* synced, so the site would decline that study for good. It needs a cut within about 30 s of reading a table, and
  a refresh before the study ends. No run hit it; I saw it when adding the refresh, and an ext4 image that lost power 10 s after a build confirmed the loss.
  Syncing only when the source changes would cost nothing, but misses a table replaced while the machine is off. So snapshots are synced when built.
- **My first cold check was wrong.** It demanded the same digest always, and failed 5 of 19 versions, all of the cohort aged 45 and over. The smallest site
  had withheld a subgroup that was too near the whole cohort's, as the differencing check then allowed. A network with no
  faults, asked both studies in turn, gave the very digest that four of them had. Dropping that cohort would have lost the studies that share columns and not rows.
  The check now lets only the withholding site's summary differ, and the same record passes.
- **The near cohort needs sites of about 1,000 rows.** On `missing` at scale 0.1 it was within a few patients of the whole at most sites, which rightly
  declined, so studies failed and I stopped the run. At scale 1, five of the 12 sites repeated a count of blanks.

These shorter runs came first. All used `--hosts`, and every check passed. Only the last had synced snapshots.

| Tables | Coordinators | Minutes | Faults: coordinators, sites | Versions | Reached |
|---|---|---|---|---|---|
| `demo`, 6,000 rows | 5, etcd | 3 | 17, 43 | 58 | Nothing new at sites |
| `missing`, 60,000 rows | 3, etcd | 4 | 23, 60 | 53 | Repeated counts, near-repeats |
| `layers`, 1.8M rows | 3, etcd | 7 | 45, 104 | 50 | 42 studies began to train a network, 11 tasks lost their helper, 6 cold runs |
| `wide`, 420,000 rows | 3, Paxos | 6 | 40, 91 | 36 | Flags stored as bits, 10 cold runs |

## Runs of release 0.2

Two runs at commit `46d774e`, each with five coordinators, etcd and `--hosts`. All 17 kinds of fault struck the
coordinators, and two sites were impaired at a time. Each run had its own cores, which its sites and clients shared.

| | Large tables | Small tables |
|---|---|---|
| Options | `--scenario layers --scale 30 --repeats --cold --probe-every 4 --seed 5` | `--seed 6` |
| Sites; rows; cores | 12; 1.8M; 18 | 8; 6,000; 10 |
| Minutes of load | 16 | 15 |
| Faults on coordinators; on sites | 92; 235 | 90; 234 |
| **Checks failed, of 29** | **None** | **None** |
| Calls | 47,330 | 59,304 |
| Studies, besides the probe's | 106 | 227 |
| Versions, all audited; those with absent sites | 111; 30 | 292; 129 |
| Versions that waited for every site; cold runs to compare them with | 51; 26 | 46; none |

In the large run, sites' logs show 89 studies that began to train a network, 20 tasks that lost their helper, and 69 that
met a full disk. No site declined anything. A six-minute run on small tables at `bd7bf02`, with 40 faults on coordinators, passed too.

The next table pools both runs. It gives the probe's longest call in seconds, and in brackets how many faults had one over 2 s.

| Coordinators struck | Times | During | On their return | Until all serve again |
|---|---|---|---|---|
| One | 110 | 1.1 (0) | 0.8 (0) | 6.9 |
| Two | 49 | 5.5 (13) | 0.9 (0) | 9.2 |
| All five | 23 | 10.5, when the client gives up | 2.2 (3) | 3.1 |

**The 2 s target holds** for one coordinator's fault, a slow disk included. Two at once can take longer.

## Checking noisy summaries

Three checks failed once counts carried noise and only Score waited for every site. Two were out of date, and one was right.

| Check | Why it failed | Outcome |
|---|---|---|
| `rows_count_once` | It wanted exact counts: 322 reports in 25 versions | Replaced |
| `faults_change_no_digest` | Other sites had shaped the twins' models | Owed only where `missed_planning` is empty |
| `faults_drop_no_site` | A sound site was refused for a "reversed" outcome | The product's fault |

**How to prove "counted once".**

| Option | Catches | Misses |
|---|---|---|
| Counts within six deviations | A site counted twice | Any error under 42 rows, and all damage that keeps the count |
| The hash is in the site's log | A summary that the site never sent, or a log that lost it | A site that sent, and logged, a wrong one |
| Recompute the summary from a clean table | One wrong bit | A fault of the estimator itself, whose code it shares |

All three are kept, and the third does the work. It is possible because the noise is keyed by the rows and the Score request stands alone. It is
stricter than the exact counts were, and needs no twin. It costs a Score pass for each site of each version, and does not work with `site_secret`.

**The narrowed digest check was empty at first.** With two of eight sites always impaired, none of 27 versions had a twin with every site in every round.
Fewer site faults would have weakened the run. So a last phase was added, in which coordinators fail and every site's data is damaged, but no site is
away, and each such study is repeated afterwards. The short test then compared 13 versions, and it fails if it compares none.

**A refreshed table has the same rows in another order.** An added column would change the noise's key.

### What it found

| Fault | How it showed | Cause |
|---|---|---|
| The largest site was refused for good, in 1 study of 21 | `faults_drop_no_site` | With two sites down, two small ones fitted the shared model. The test of a reversed outcome trusted that model |
| **Five wrong estimates of 33, which all passed their audit,** and 7 failed studies | `summaries_recompute`, in the first run that damaged every site | A snapshot's checksums were taken by reading its files back, so a block zeroed during a rebuild became a new, sound version. The scripted cases of damage passed on the same code |
| A site declined with "an unexpected fault" | `missed_planning_is_told` | Its manifest was zeroed just after it was written |
| `missed_planning` left that site out | The same | A refusal counted as an answer |
| A site answered no Score for 100 s, until a fault restarted it | No check: publishing nearly stopped in the run's log | Python 3.11's `cached_property` has one lock for all instances, and a late task paused inside one. A script reproduced the deadlock; a power cut took the site's log, so that it was the cause here is inferred |

All five were mended. The last would have failed `every_study_ends` had nothing restarted the site, so the checker prints the longest wait too. I first
blamed the table that had just been out of reach, and three such faults under load reproduced nothing.

### On separate machines

The first run, with five coordinators at `649b6bc`, came before the snapshot's mending and failed three checks. All were at one site and began after its
disk was damaged: 10 versions of 446 had a wrong summary, and 3 lacked the site. The two later runs are [below](#the-four-runs-with-noise).

- **The same machines gave different waits.** In the first run a submission took 0.05 s at the median throughout, and no call took over 0.43 s while one
  coordinator was paused or cut off (10 faults). In the later two, the median rose from 0.06 s to between 0.1 and 0.2 s, and the longest such calls were 0.73 and 1.02 s.
  On one machine, at `ed5858b`, the median stayed between 0.03 and 0.06 s, and the longest in 9 such faults was 0.50 s. So I suspect the machines, but did not show it.
- **A fixed timetable overlapped two faults.** A restore ended half a second before the next pause, so two of three coordinators were out, and a call took 7.4 s.
  That pause is left out of the figures for one coordinator.
- **A partition took 3.1 s to apply,** and I had logged when it was ordered. `the_cut_off_do_not_answer` reported two reads, 1.6 and 1.8 s after the order. With
  the time at which it was confirmed, the record passes.

### The four runs with noise

Every run has etcd and the eight sites of `demo`. On separate machines, each coordinator and site has two cores of its own. The faults there were pauses,
partitions, power cuts at coordinators and at sites, and those that run on loopback. The one machine has 32 cores, which other work shared.

| | Separate machines | Separate machines | One machine | One machine |
|---|---|---|---|---|
| Coordinators | 5 | 3 | 5 | 3 |
| Commit | `4d38f73` | `2edcce1` | `023eaba` | `f72efd6` |
| Options | `--scale 0.2` | `--scale 0.2` | `--hosts --faults 24 --seed 7` | `--hosts --scale 4 --repeats --cold --probe-every 3 --faults 14 --seed 5` |
| Seconds of load | 440 | 440 | 368 | 227 |
| Faults on coordinators | 24 | 24 | 31 | 18 |
| **Checks failed, of 32** | **None** | **None** | **None** | **None** |
| Calls | 36,715 | 27,521 | 26,505 | 7,505 |
| Versions, all audited; those with absent sites | 414; 83 | 381; 84 | 247; 59 | 47; 9 |
| Summaries recomputed | 3,195 | 2,942 | 1,885 | 363 |
| Versions compared with a twin's digest | 226 | 183 | 116 | 13 |
| Summaries that a site's log lost and recovered | 3,544 | 3,461 | 517 | 0 |

The next table gives the probe's longest call in seconds, in the first three runs.

| Fault | Five, separate machines | Three, separate machines | Five, one machine |
|---|---|---|---|
| One coordinator is paused or cut off | 1.02 | 0.73 | 0.75 |
| Those faults with a call over 0.5 s | 5 of 11 | 5 of 12 | 3 of 5 |
| One dies, or returns with any disk | 2.16 | 1.02 | 0.69 |
| All are down for some seconds | 9.6 | 7.8 | 11.1, when the client gives up |

**The 0.5 s target is missed** in about half of those faults. On separate machines the slowest calls were writes, which took up to 0.75 s between faults too,
and reads took at most 0.56 s. **The 2 s target was missed twice,** each time as a coordinator returned from a power cut: above, and by 2.09 s in the fourth run.

## Series, chosen sites and changing coordinators

The check had never met a series, a derived column, a choice of sites, a dry run, a held study, a site too small to count, a trained network or a
change of coordinators. Five checks, four clients and three kinds of fault were added, and the earlier clients ask what they did before.

- **A series' studies are posed as ordinary ones,** so all the earlier checks apply to each. One that had every site is repeated alone afterwards, with the keys that the
  series set. That tests the claim that a study file gives the same digest as the series.
- **A partly queued series lasts only milliseconds** unless its coordinator dies just then. So a third client reads the series while two coordinators queue it, and saw nearly all of them
  partly queued. The record cannot tell how many were cut short by a crash.
- **Each change of coordinators is undone,** so that the last sweep can ask the same ones as the first readers. A removed coordinator runs on for some seconds with its pinned reader, and rejoins under its old name.
- **A tiny budget for every analyst would have left no study with every site.** So one site has it for one analyst, and trusts the rest.

| Found | How | Outcome |
|---|---|---|
| A queued study named a site that it excludes in `waiting_for` | `waits_only_for_its_sites`, in each of the first three runs | The product's fault. Mended |
| An absent site counted at 55 rows, and held 61 | `coverage_is_honoured`, once in 234 versions | The product's fault: the site had one arm, and its refusal gave its count rounded down, which overstated the share covered. It is rounded up. I first excused it in the check, as a count that the site had told; review undid that, and every refusal's count must be an upper bound |
| Two absent sites did not widen `whole_network` | `absences_are_marked`, once in 553 versions | The check's fault: they had nobody in the cohort, and their registrations said so. It asks for widening wherever an absent site truly has a patient |
| Empty subgroups diluted the privacy budget's charge | By reading: the charge was divided among the subgroups declared, and the noise among those released | The product's fault, and [mended](privacy-budget.md). A campaign that was held after 39 studies was held after 159 with six empty subgroups, and not in 200 with 18, though the noise on the real two was the same |

The corrected check of `whole_network` was run again on the same record, which passes; the run was not repeated. Constant or blank covariates do not dilute the charge for Table 1 in that way, as its noise grows with them.

These runs came before the release's own, which [the manual](../docs/promises.md#results) has. Each ran on one machine with `--hosts`.

| Options | Coordinators | Seconds | Faults on coordinators | Versions | Reached | Checks failed, of 37 |
|---|---|---|---|---|---|---|
| Only growing, moving, shrinking, old disks and power cuts | 3 | 288 | 18 | 234 | 22 series, 9 held studies | The first two above |
| Every kind | 5 | 397 | 31 | 474 | 23 series, 22 held studies | The first above |
| `--scenario layers --scale 30 --repeats`, at `b7d131e` | 3 | 212 | 16 | 56 | 32 studies trained a network; 6 series | None |

### At the release's commit

All four runs at `6786753` passed at their first try. So did the 19 scripted cases of faults, the 7 of disclosure, and 31 of the 33 of awkward data. The other two want an exact count of rows,
and got 2,004 for 2,000 and 39,996 for 40,000. Their controls fail in the same way, since counts have noise. One of them stops there before it times a SAS file, so a copy that allows for the noise
was run too: eight times the rows took 5.4 times as long.

- **The large run compared no twins.** Its last phase, in which no site is away, lasts some 40 s, and a study there takes about as long. At `b7d131e` the same options compared 8. I did not find out whether the
  damage alone kept so many sites out of planning in that phase. The run of repeats on 480,000 rows was added to test the caches, and compared 17 studies with new networks.
- **Growing, moving and shrinking ran only on one machine,** though with a network namespace, disk and clock for each node.
- **No check reads a kept registration itself.** A large site's restarts use it, and a wrong one would show only as a bound under the truth or as another digest.
- **On separate machines the faults were ordered from outside,** and logged once confirmed. So each one's longest call is taken from 4 s before that until the calm after it had ended, which is a wider window than `check` prints.
