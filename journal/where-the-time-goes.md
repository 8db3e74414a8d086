# Where a study's time goes, at full size

## The question for separate machines

Since the new scheduler and budget, the wait has been measured only in virtual time, with costs that were typed in. Where does a real study's time go
at 40 hospitals and 60M patients, under the benchmark's faults, and at 1,000 sites behind a queue? Are the machines busy, is it the tail, or do they wait for each other?

One machine cannot say. The OMOP tables take 75 GB and their stores as much again, and sites that share cores with the coordinators measure each other.
The smallest networks that answer it are those of [the earlier runs](many-machines.md): three coordinators and a client, with ten machines of OMOP sites or twelve of light ones, each with eight cores.

## How it is measured

`python -m benchmarks.speed.timeline RESULTS` makes the tables from the nodes' logs. Each site logs when it began an answer, how long it computed and how long it sent.
The OMOP trial also samples the state of every node's threads 20 times a second, which tells computing from waiting for a disk, a lock or a fault.
A study is timed from submission to its first version. A phase's times are sums over its rounds: when half, 90% and the last of the answering sites had been heard,
when the coordinator stopped waiting for the absent ones, and when it had written the next stage.

The machines were virtual AMD EPYCs without AVX-512. A loop of Python took from 5.4 to 10.1 ms on them, and the largest hospital drew the slowest. Their clocks agree within tens of milliseconds.
Sites were 40 ms from the coordinators, with 100 Mbit/s a machine and 300 in all, through tunnels that use the machines' cores. Each figure is from one run.

## Before the streams, the store and the kernels

This is commit `cbff8942`. The OMOP trial was the benchmark's hour, with three sites down, two slow and a coordinator killed. After about 27 minutes a machine with five hospitals was lost for good,
with its logs, so we stopped at 40. The table has the nine studies that had published by our last whole copy of the logs, which leaves out the slower ones that were then pending.
The 1,000 sites were light ones, with 10M rows in all and no sampling of threads.

| | 40 OMOP sites, 60M patients, faults | 1,000 sites, one study | 1,000 sites, 800 queued |
|---|--:|--:|--:|
| Studies | 9 | 3 | 19 |
| **Took, s: median (range)** | **208 (166-651)** | **27 (26-30)** | 291 (203-421); **about 250 an hour** |
| **The limit** | **14**, or the rule's wait, which was 120 for most | **3.3** | **1,270 an hour** |
| Rounds; MB sent up | 28; 470 | 12; 104 | 12; 106 |
| *Mean s until: half; 90%; last; waits no more; next stage* | | | |
| Admission | 0.1 | 0.4 | 151 |
| Profile, with compiling | 11; 36; 72; 85; 85 | 1.4; 1.7; 1.9; 3.3; 5.2 | 16; 22; 28; 29; 34 |
| Learn | 24; 37; 55; 60; 76 | 4.9; 6.4; 6.9; 7.0; 10.8 | 26; 45; 55; 56; 79 |
| Census | 1.0; 2.0; 4.5; 13; 14 | 0.4; 0.6; 0.7; 0.7; 1.0 | 2.1; 3.0; 4.6; 4.6; 6.0 |
| Score | 3.3; 8.2; 122; 122; 125 | 1.9; 2.9; 4.1; 4.1; 10.4 | 3.5; 5.0; 7.6; 7.8; 20 |
| **The long tail,** from 90% to the last, s | **170** | 2.0 | 20 |
| One site's answer to one round, s: typical; slowest 1% | 0.8; 25 | 1.4; 3.3 | 3.2; 62 |
| An analyst's read, ms: typical; slowest 1% | Not measured | 13; 131 | 115; 1,232 |
| *Sites' time up to the 90%* | | | |
| Computing | 22% | 30% | 4% |
| Sending | 14% | 22% | 27% |
| On disk | 0% | Not measured | Not measured |
| Waiting for other sites | 48% | 27% | 28% |
| Waiting for the request | 7% | 10% | 39% |
| Behind other work; on a lock or timer; stopped by a fault | 5%; 2%; 3% | 11% | 3% |
| *Why the last was last, by the tail's length* | | | |
| A fault: frozen, crashed or slowed | 63% | Left behind, so never last | The same |
| More work, or a slower machine | 20% | 62% | 17% |
| Behind other studies | 14% | 9% | 2% |
| Waiting for the coordinator, or sending to it | 3% | 29% | 80% |

**The limits.** For OMOP, the 470 MB take 12.5 s on the links, and 28 round trips 1.1 s. The largest site must pass once over 2.5 billion events, which is 10 GB at 26 GB/s, or 0.4 s.
Its kernels need 0.1 s on eight cores, by the floors that were measured on 0.6.0 for a cohort of 67,000, scaled to 113,000. So the limit is nearly all bytes, and falls if fewer are sent.
At 1,000 sites, 104 MB take 2.8 s and 12 round trips 0.5 s. A queue can at best keep the links full.

All 12 OMOP studies that published before we stopped passed their audits, and 95.8% of their 960 differences covered. They waited 155 s beyond their rule at the median, and 433 s at worst.
At 1,000 sites all 40 bundles audited, 20 of 21 intervals covered, and no read was stale. Two more studies failed, since about 240 sites that lack a lab were set aside as confounded, and the rule needed 80%.

### What it says

- **OMOP is a tail, and the tail is a slow site's work.** Four hospitals of the largest seven were last for 84% of it. A fault multiplies whatever a site has to do, and its rows cannot be moved or repeated elsewhere. So it must have less to do: compiling took the largest 19 to 97 s, and Score up to 20 s when it was well.
- **Learn is bytes.** Sites computed for 6% of it and sent for 35%. We had expected the number of rounds to matter most, and the sparse steps' kernels next. The kernels hardly matter here.
- **At 1,000 sites the coordinator is the wait.** It spent 12 of one study's 28 s closing rounds, half of that on Score. Behind a queue the sites computed for 4% of the time. Each event loop took 16 core-seconds a study, counting those still pending, and memory reached 1.8 GiB.
- **Virtual time had hidden two stalls.** It gave a median of 6 s beyond the rule, for the 155 s here. Three studies of a rare pair of drugs never left Profile, though 87% of the patients had answered and one rule needed 70%. And three of the first 15 studies were planned again for their size, where the model had 4 of 480.

## After them

The same question, on the same machines: what did the streams, the store, the kernels and the fewer rounds gain at full size, and where has the bottleneck gone?

This is commit `98fd9df5`, with the same tables, arrivals and faults, on new machines. These had AVX-512, and their loop took 4.1 to 9.3 ms. The largest hospital's took 8.0, where it had taken 10.1, so part of any gain is the machines'.
We stopped the OMOP hour after 33 minutes. Its column has the same nine studies as before.

| | 40 OMOP sites, 60M patients, faults | 1,000 sites, one study | 1,000 sites, 800 queued |
|---|--:|--:|--:|
| Studies | 9 | 3 | 21 |
| **Took, s: median (range)** | **153 (121-566)** | **26 (23-32)** | 267 (160-442); **about 210 an hour** |
| **The limit** | **7**, or the rule's wait | **2.8** | **1,570 an hour** |
| Rounds; MB sent up | 21; 214 | 11; 90 | 10; 86 |
| *Mean s until: half; 90%; last; waits no more; next stage* | | | |
| Admission | 0.1 | 0.9 | 172 |
| Profile, with compiling | 4; 28; 56; 63; 64 | 1.3; 1.9; 2.0; 3.6; 5.6 | 13; 19; 27; 27; 31 |
| Learn | 13; 19; 26; 31; 41 | 4.1; 5.8; 5.9; 5.9; 9.4 | 17; 41; 45; 45; 58 |
| Census | 0.8; 1.5; 2.5; 2.8; 3.0 | 0.6; 0.9; 1.1; 1.1; 1.6 | 1.4; 4.6; 7.0; 7.0; 8.5 |
| Score | 2.1; 8.0; 120; 123; 125 | 2.2; 3.4; 3.8; 3.8; 9.8 | 3.7; 8.5; 12; 12; 21 |
| **The long tail,** from 90% to the last, s | **149** | 0.8 | 18 |
| One site's answer to one round, s: typical; slowest 1% | 0.7; 15 | 1.5; 4.2 | 3.1; 68 |
| An analyst's read, ms: typical; slowest 1% | Not measured | 16; 184 | 55; 1,045 |
| *Sites' time up to the 90%* | | | |
| Computing | 19% | 23% | 5% |
| Sending | 8% | 27% | 32% |
| On disk | 0% | Not measured | Not measured |
| Waiting for other sites | 58% | 32% | 46% |
| Waiting for the request | 7% | 14% | 17% |
| Behind other work; on a lock or timer; stopped by a fault | 4%; 1%; 2% | 4% | 1% |
| *Why the last was last, by the tail's length* | | | |
| A fault: frozen, crashed or slowed | 69% | Left behind, so never last | The same |
| More work, or a slower machine | 17% | 54% | 20% |
| Behind other studies | 13% | 2% | 5% |
| Waiting for the coordinator, or sending to it | 1% | 45% | 75% |

Both rates an hour are of the last three fifths of seven minutes, since the first studies took three to publish. Over the whole seven minutes the client saw 18 publish before, and 17 now.
The logs have a few more, which published just after it had stopped.

The nine studies waited 85 s beyond their rule at the median, where they had waited 155. Of all 19 that had been submitted, 15 had published and audited. They waited 55 s beyond it at the median, and **654 s at worst, against a goal of 150 for the 95th percentile.**
Of their 1,200 differences, 93.5% covered, and of their hazard ratios 93.8%. Three of the other four needed every site, and one site was frozen. No study was planned again, and the rare pair left Profile, though no machine was lost this time.
At 1,000 sites all 37 bundles audited, all 20 intervals covered, and no read was stale. One study failed for the sites that lack a lab.

### What stands in the way

- **At 1,000 sites the streams gained nothing that an analyst would notice.** A coordinator wrote a third of the bytes to disk, and held 1.4 GiB for 1.6. But closing rounds still takes 12 s of one study, of which 4 to 7 open, combine and store Score. Behind the queue each event loop still spent 13 to 15 core-seconds a study. A profile of the loops was flat: 29% in uvloop itself, 20% under authorisation and 17% in pushing work. They were only about 55% busy, so admitting more studies at once is the next thing to try. We did not find out how much of the sites' sending was the tunnels.
- **Compiling at 8M patients is still 24 to 75 s, and runs on little more than one of eight cores.** The store made it ten times cheaper at 1M patients on our own machine, and far less so here. In 25 s of samples, the search for outages was 54% of compiling, and reading and checking pages 29%. Neither shrinks much with the cohort. This is the first thing to fix, since a slowed site multiplies it.
- **The three worst waits were for a site that the rule needed.** Two strict studies met the largest site while it ran nine times slow, and one of them took 526 s where it had taken 381. That site abandoned its task once, and we did not find out why. The third met a site with 10% of the patients, which froze for 577 s just after the study had begun. The measure does not excuse that, and only a study that ends within 84 s would have escaped it.
- **Learn halved, as its bytes did.** It is still 41 s, for a limit of 6.

## One machine, beside 0.6.0

Release 0.6.0 and commit `e4b13a21` took turns on 32 idle cores, three times each, on new data. Every OMOP result was audited, and 78 of its 80 differences covered in each.

| Seconds; core-seconds | 0.6.0 | Now | Goal, s |
|---|---|---|---|
| The README's study | 8.8, 9.0, 8.8; about 30 | 6.4, 7.1, 6.8; about 24 | 4 |
| A site of 1M patients from cold files, on four cores | 22.4, 21.6, 23.2; 44 to 48 | 20.8, 23.8, 22.7; 30 to 35 | The script's 6.5 to 7.1 |

So a cold study computes a quarter less and takes as long, since it keeps only 1.45 of its four cores busy.

## The screen and the flat week

Two of the goals for 0.7.0 have never been run at full size. Where does the time go in a screen of 231 pairs by 130 outcomes, at 40 hospitals and 60M patients: in the links, the largest site or the coordinators?
And does the flat week's tail, which was 483 s in 0.5.0, survive the new scheduler? Neither fits one machine, for the reasons above. The first needs the OMOP network of 14 machines, and the second that of 12. Half an hour of each should show the bottleneck.

This is commit `a756f3ee`, one run of each. We stopped the screen after 14 minutes, with 25 of its pairs and both of the other analysts' studies published. The flat week had its first 25 minutes of arrivals, with three sites down, two slow and a coordinator killed.

| | The screen | The flat week, at 12M rows |
|---|--:|--:|
| Studies | 27 | 85 of 89 |
| **Took** | **About 2.1 hours, at its pace** | **213 s at the median (30-609)**; beyond the rule 57, and 481 at the 95th percentile |
| **The limit** | **24 minutes**, for 55 GB on 300 Mbit/s | **1.2 s**, for 27 MB and 12 round trips; or the rule's wait |
| Rounds; MB sent up, for a study | 24; 237 | 11.5; 27 |
| *Mean s until: half; 90%; last; waits no more; next stage* | | |
| Profile, with compiling | 10; 48; 117; 125; 125 | 0.7; 2.7; 7.8; 9.6; 9.9 |
| Learn | 23; 58; 147; 158; 172 | 5.0; 10; 16; 19; 21 |
| Census | 0.9; 1.8; 6.2; 6.3; 6.8 | 0.4; 0.8; 3.3; 4.3; 4.7 |
| Score | 4.3; 8.9; 21; 21; 23 | 0.9; 10; 210; 212; 213 |
| One site's answer to one round, s: typical; slowest 1% | 0.9; 27 | 0.4; 12 |
| An analyst's read, ms: typical; slowest 1% | Not measured | 12; 79 |
| *Sites' time up to the 90%* | | |
| Computing; sending | 12%; 6% | 19%; 5% |
| Waiting for other sites; for the request; behind other work | 57%; 4%; 20% | 65%; 10%; 1% |
| *Why the last was last* | Behind other pairs, for 77% of the tail | The largest site was nine times slow for 560 s, and two others were down about as long |

- **The screen is the largest site's queue, on a machine that is mostly idle.** That site used 1.5 of its eight cores, and computed each pair's Profile for about 43 s. It has 15 s a pair if the screen is to end in an hour. We had expected the links to be the limit.
- **The flat week's tail is as long as in 0.5.0, and its median is worse,** at 57 s for 12.5. Virtual time had not shown that either. All 85 bundles audited, 83 intervals held the truth, and none of 271,966 reads was stale or wrong. One healthy site was absent from one first version.

## The figures of 0.7.0

The store, the sites' queues, the streams and the closing of rounds have all changed since those runs. Which of that release's goals for separate machines are now met, over whole hours, and where has the bottleneck gone?
That needs the same networks: 14 machines for the OMOP hour, 14 for the screen, 12 for the flat week, and 20 or 22 for 1,000 sites with three or five coordinators.

The first three columns are commit `e3d20145`, and the others `d52b505d`. Each is one run. A loop of Python took from 3.2 to 10.0 ms on the machines, and one coordinator lost a sixth of its processor's time to its host when we looked.
The three hours were cut within three minutes of their ends. The flat sites and the light ones had no sampling of threads.

| | The OMOP hour | The screen | The flat week | 1,000 sites, one study | 800 queued | The same, five coordinators |
|---|--:|--:|--:|--:|--:|--:|
| Studies in the logs | 37 of 40 | 177 | 181 of 200 | 2 | 45 | 48 |
| **Took** | **2 s beyond the rule; p95 119** | **174 of 231 pairs in the hour** | **11 s beyond the rule; p95 236** | **20 s** | **450 an hour** | **369 an hour** |
| **The limit,** from bytes and round trips | 4.5 s, or the rule's wait | 16 minutes | 1.2 s, or the rule's wait | 2.8 s | 1,560 | 2,560 |
| Rounds; MB sent up | 23; 135 | 26; 154 | 12; 28 | 12; 88 | 12; 87 | 12; 88 |
| *Mean s until: half; 90%; last; waits no more; next stage* | | | | | | |
| Profile, with compiling | 2.2; 5.0; 11; 12; 13 | 7.7; 25; 48; 57; 58 | 0.6; 1.5; 6.6; 7.6; 7.9 | 1.8; 2.1; 2.3; 4.2; 5.4 | 3.7; 5.5; 7.7; 8.1; 9.8 | 3.6; 7.9; 14; 14; 16 |
| Learn | 8.4; 12; 17; 18; 25 | 17; 45; 109; 127; 139 | 4.2; 6.8; 11; 12; 15 | 2.9; 3.8; 4.3; 4.3; 7.2 | 14; 25; 29; 29; 37 | 11; 33; 54; 54; 62 |
| Census | 0.6; 1.0; 1.6; 1.9; 2.2 | 1.0; 2.4; 4.2; 4.4; 4.9 | 0.4; 0.7; 1.6; 1.8; 2.1 | 0.4; 0.5; 0.6; 0.6; 0.9 | 1.5; 2.7; 3.8; 3.8; 4.9 | 1.6; 4.3; 8.7; 8.7; 9.9 |
| Score | 1.5; 8.1; 241; 268; 269 | 4.3; 11; 34; 39; 41 | 0.9; 5.5; 170; 174; 175 | 1.5; 1.9; 2.7; 2.7; 5.6 | 2.7; 3.8; 5.2; 5.2; 9.5 | 3.0; 6.5; 12; 12; 17 |
| One answer, s: typical; slowest 1% | 0.5; 5.7 | 0.7; 19 | 0.4; 5.9 | 1.2; 3.4 | 2.2; 18 | 2.2; 21 |
| *Sites' time up to the 90%* | | | | | | |
| Computing; sending; on disk | 22%; 10%; 0% | 21%; 6%; 0% | 24%; 10% | 17%; 23% | 6%; 40% | 6%; 26% |
| Waiting for other sites; for the request; behind other work | 48%; 11%; 2% | 54%; 4%; 14% | 54%; 12%; 0% | 21%; 15%; 24% | 33%; 20%; 1% | 50%; 17%; 1% |
| *Why the last was last* | A fault, 93% | Behind other pairs, 70% | It had not begun, 94%, which includes being down | Computing, 50% | Sending or awaiting the request, 78% | The same, 86% |

### What stands in the way

- **The OMOP hour met its goal, on this seed.** Profile fell from 64 s to 13, and Learn from 41 to 25. What is left beyond the rule is nearly all a needed site that is down or slowed. A study still takes 40 s before Score, which is nine times the limit, and an outage that begins in those seconds is not excused.
- **The screen's bottleneck moved from the largest site to the smallest.** Its pace fell from 36 pairs in the first ten minutes to about 20 in each of the last two. One of the two smallest hospitals used 2,623 core-seconds, against the largest's 3,968, and sat out of many pairs. [At one site](large-screens.md) that late cost was the budget's check, which grows with the pairs before it. We did not profile it here. Of its studies, 59 were planned again at least once.
- **The flat week's median fell from 57 s to 11, and its 95th percentile is four times its goal.** The 57 s were of the hour's first 25 minutes, so the two are not quite alike. Twelve studies were planned again, mostly for the models' bias. **Three failed because the largest site said that it lacked memory (H25).** It declined four, three of them within 5 s, in fitting rounds that had run for under a second. None of the earlier run's 89 had failed. We have not traced it. Since then a site's tables share one allowance, and it runs more tasks at once.
- **At 1,000 sites the first changes gained nothing, and the next doubled the rate.** Commit `70eb0da0` read answers as they came and had lanes between coordinators, and did 199 studies an hour with reads at 1,278 ms. Its profile showed threads that gave shares holding the interpreter's lock, and sites changing homes. With shares in workers and no shedding for a busy loop it did 450, on machines that were quicker too.
- **Five coordinators do no better than three.** Each event loop still spends 6 core-seconds on every study, however many share the sites, and its process sits at 100 to 110% of a core while seven idle. So that cost follows the network's size and not a home's. Streams in front processes are untried.

The clusters used about 580 core-hours.
