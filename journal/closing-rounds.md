# Closing rounds, and the long queue

What happens between a round's last answer and the next request, and why did 1,000 sites do only 210 studies an hour?
[Where the time goes](where-the-time-goes.md) has the runs on separate machines. Unless said, the figures here are from four cores of a machine with a load of 45 to 100, on which one job's time varied by half.
The changes to the queue were not timed apart.

## Closing

Closing took 12 of a study's 26 s. We traced one study of 1,000 distinct tables, and kept every job's files, so that each could be run again.

| Closing Score, s | Traced | Floor | Now |
|---|--:|--:|---|
| Packing the small segments | 0.65 | 0 | Beside the rest |
| Hashing the same 41 MB, three times | 0.7 | 0 | Only the worker hashes. The files are checked, and repaired, if it fails |
| Reading each site's own sums, and grouping the sites | 2.7 | About 0.1 | The first part is done as answers arrive |
| Shares | 0.5 | 0.1 | As before |
| The estimate, and whether the plan suits | 2.4 | About 0.1 | It reuses what was read |
| A query for each site, on the event loop, in case it had registered again | 0.15 | 0 | One query |
| Writing the stage | 0.2 | 0.05 | As before |

The floor is 400 MB of masks at 5 GB/s, two writes and two round trips, and a guess at the fit of 1,000 effects in native code.

**Adding up as answers arrive gains nothing:** the addition takes 4 ms. What costs is 2.5 ms of small NumPy calls for each site, spread over some forty functions.
Vectorising them would mean a second copy of `Reading`, which the network's own figures also use. So each round's jobs go to one worker, which holds its summaries, and does the part that needs no other site while the rest arrive.

| Core-seconds after the last answer, in three alternating runs | Before | After | Done ahead |
|---|---|---|---|
| Profile | 1.00, 0.71, 0.67 | 0.68, 0.52, 0.54 | 0.2 to 0.4 |
| Eight fitting rounds | 0.81, 0.72, 0.71 | 0.79, 0.62, 0.70 | |
| Score | 3.57, 3.25, 2.92 | 1.96, 1.97, 1.99 | 1.2 to 1.5 |
| A late version | 3.36, 2.83, 2.76 | 1.82, 1.92, 1.65 | |

Every request and estimate kept its bytes. Of Score's 2 s, the fit of the sites' effects is 0.4, and 0.9 are the sites' entries, which need the opened total. That is what stands in the way.

Profile's first plan ran in a thread, under the event loop's GIL, at the start and again at the close. Keeping each column's findings took it from 0.08 and 0.17 s to 0.05 and 0.07.

**The ledger is not the cost of a fitting round.** Its two writes took 20 to 30 ms each, of 0.2 to 0.5 s. The rest is masks and noise, and the planner. The batch's record is what stops a second opening, and the stage is what lets another coordinator take over, so both stay.

## The queue

| Symptom | Cause | How we knew | Change |
|---|---|---|---|
| 800 submissions took two minutes | Listing a study's guesses passed over 1,000 sites for each column | 57 to 67% of the threads' samples | A column's findings are kept until a site registers. That part fell from 0.14 s to 0.005 |
| Each was sent twice, and handshakes were 40% of a loop | A write was hedged by the reads' latency, and after 1 s at the latest. Cancelling the loser closed its connection | 1,649 log lines | Each method has its own latency, nothing is hedged before twice the usual, and any loser may finish |
| Rounds of 36 sites waited 10 s, with idle loops | Every segment and every call for shares to one peer shared a connection, behind other studies' Score | Below | Six connections, and a call takes the emptiest |
| The scheduler was up to 25% of a loop | It went through every silent site ten times a second | A profile | It looks less often while many are silent. An awaited answer still wakes it |
| Checking an answer read its request again | Caches of four requests, with more rounds than that open | A profile | A round's shapes stay with its request |
| Five coordinators did no more than three | Both ran three studies, and three more for other analysts | By reading | Four and four with three, and seven and seven with five |
| Memory rose | Closed connections leave free holes. Each had a buffer of 256 KiB. Caches filled to about 270 MiB | A trim returned 190 MiB of 760 | A trim every 10 s, and caches of about 170 MiB |
| An export took 5 to 8 s | Deflating 41 MB of masks, and then 3.3 s on the link | By reading | Sealed summaries are stored as they are |

**The waits.** In the sites' logs, a third of a round's answers were acknowledged within 0.2 s, and the rest all at once, up to 11 s later. A third is the share whose home is the driver.
Those pass the same ledger read and the same disk, so only the way from home to driver was left. That connection moved 3 to 5 MB/s then. We did not find out why it was so slow, and the log now names each segment that takes over 2 s.

**Our wrong guess** was that dead connections were waiting for the collector. A full collection freed only 4 to 13 MiB.
Dropping the pages of every connection's buffer would save 50 MiB for 900 connections, but needs uvloop's insides.

**The benchmark has its own limit.** Its sites cost 250 to 340 core-seconds a study, and the busiest of 96 processes 4 to 5 s. So twelve machines allow about 800 studies an hour, whatever the coordinators do.
Four cores cannot stand in: with few tables the copies prolong the fits, and with 1,000 a study takes 155 s.

## On separate machines, again

Commit `70eb0da0` had the lanes, the reading ahead and the quick submissions. It ran once, with 16 machines of sites, and **gained nothing**: 22 to 30 s a study, 199 an hour, and reads' p99 of 1,278 ms.
The submissions took about 70 s, only two segments were slow, and memory levelled at 840 to 1,020 MiB. But a bulk copy between coordinators did 45 MB/s under load, so the one connection was at most a symptom.

The main process is the limit. Its loop took 0.33 of a core when idle and 0.68 under the queue, its threads 0.2 more under the same GIL, and the host stole about a third to a half as much again.
So half of what a loop can do goes on costs by the second. At that load a pass is long, and closing a round of 36 sites, which is many passes in turn, took 2 s for its usual 0.4. Our wrong guess was that a loop at 55% had room.

| Found there | Change, which has not been measured there |
|---|---|
| Shares were about half of the busy threads' samples, in small NumPy calls that each pass the GIL back and forth | A worker gives them. It waits for no planner, so there may be two workers more than the setting |
| Each job had its request, memo and opening hashed in a thread, and each answer over 64 KiB was checked in one | The worker's own check serves, and an answer that came in memory is checked at once |
| A coordinator accepted 150 connections a study, and held up to 1,465 | We infer that these were analysts': one late ping sent all 16 of a caller's long polls to the next coordinator. A caller with many now bears a late ping for longer |

## Faults of disks

`benchmarks.promises local --hosts` struck three coordinators 16 times in 190 s, with eight real sites: power cuts, stalls and full disks, at one coordinator and at all three.
No check failed, over 9,418 calls and 28 audited bundles. The longest call was 1.9 s with one coordinator struck. With all struck, calls waited out the fault, and all served within 3.2 s of its end.

Five coordinators then had 21 faults, with killed and hung workers, one-way cuts and jumping clocks as well. Nothing was lost or wrong, but nine submissions gave up while reads were served.

| Calls | Cause | Change |
|--:|---|---|
| 8 | After a silent power cut of all, most sites had vouched, and the rest had 10 s to call. A client's patience is also 10 s | The coordinator holds a write through that wait, and then has it sent again. A caller with 4 s of patience got its answer after 9.8 |
| 1 | Every disk was full, so no write could succeed | The check was wrong for this new fault. It now excuses writes, and only those, while it lasts |

The same run then passed every check, though it did not clearly meet the first case again. Eight sites seldom share a segment, so this tests the path, and not its crowding.

All three coordinators of 1,000 light sites were killed once, behind 800 studies. The 975 running sites vouched for them, and rounds went on with no operator, 45 s after the ledger served. Real sites have vouched since 0.6.0; the light ones had not.

With toy statistics and no queue, the memory of coordinators of 1,000 sites stayed at 396 to 453 MiB from the 20th study to the last, about the 115th. Nobody has run them for an hour.

## Not done

| What | Why not |
|---|---|
| 25 MB for a study | Score's summaries are over nine tenths of what is kept, and are masked. Only fewer sums can help, or [fewer copies](segments.md#not-done) |
| Reads' p99 of 50 ms | A read takes about ten passes of two loops. During one study alone, a fifth of a loop's time was in passes of over 8 ms, spread over many functions. It needs a process for reads, or a far idler loop |
| Streams in processes of their own | It is what the last run points to: seven of a coordinator's eight cores were idle. It was not begun |
| One rule for noticing a rollback | There are two doubts, after a cold start and after a restore, and two kinds of evidence, marks and tallies. Members and ledgers hold both in stored forms, and a mark's counts fix which records are lasting. Merging them is a change of format and of what each outside case expects, and was not begun |
