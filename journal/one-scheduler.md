# One scheduler, and a slow site that keeps its work

Once [answers stand](answers-stand.md), what is left of the wait is in the order of work. The rules for that were spread over a driver that also did the I/O, and two loops of their own for late versions and for studies' ages.
They are now one class, `Scheduler`, which reads memory, is told the time, and gives moves. The driver only takes turns and makes them.
I kept `stragglers.py` as the scheduler's measure of pace. Its rules protect healthy sites from being left out, which would change a study's digest, and many tests pin them.

## The trials

`benchmarks.speed.omop.virtual` runs the OMOP hour with the benchmark's own arrivals, faults and measure.
Cells are seconds beyond the rule. With 40 studies, a seed's 95th percentile is its second longest wait, so one outage decides it.

| Seeds 0 to 5 | Each seed's p95 | p95 of all 240 | Mean | Over 150 s | Planned again |
|---|---|--:|--:|--:|--:|
| 0.6.0, on seeds 0 to 2 only | 2,556, 739, 3,238 | | | | 77 of 120 |
| Answers stand, and nothing else | 690, 118, 1,007, 191, 471, 157 | 348 | 74 | 23 | 0 |
| **With all that follows** | **125, 117, 204, 191, 428, 121** | **204** | **47** | **16** | **0** |
| The same, but a cohort that is compiling takes the need of its study's next task | 169, 119, 196, 191, 429, 161 | 196 | 48 | 18 | 0 |
| That, but only from Score | 173, 118, 226, 191, 428, 161 | 204 | 49 | 18 | 0 |
| The fourth row, and Score is never spare while its study is pending | 168, 119, 196, 191, 533, 170 | 198 | 50 | 18 | 2 |
| The fourth row, with 0.6.0's patience in the first round | 664, 117, 998, 191, 543, 156 | 419 | 78 | 26 | 2 |
| The floor: one study alone, with no planning | | 53 | | | |

I chose on those seeds. **Six fresh ones were worse:** 285, 634, 978, 829, 240 and 318, or 334 over all 240, with a floor of 69 and four studies planned again. Over all twelve the p95 is 264 s, so the goal of 150 s is met on three seeds and missed overall.

## What each change is for

- **Less patience in the first round** is nearly all of the gain after the first. That round compiles the cohort, and waited up to nine times its pace, or two minutes, for a slow site. The allowance was for one-off costs, so it is now at most 15 s. A site that was lately slow gets twice the pace.
- **A cohort outlasts its round.** Otherwise leaving a slow site sooner would make it begin its cohort again at every round. The first two rows of the table did not model that loss, which flatters them.
- **Score runs to its end, and a straggler's planning rounds are spare.** I did not finish the runs that take these out alone. The last row but one suggests that they gain little here, where a site has two threads and enough memory.
- **A task pauses when memory is short,** and gives up its work only above 90%. The first in hand never does. Virtual time has no memory, so only a test shows this.
- **A needed site stays in Census.** It can cost time: one Census waited 47 s. But a site that was counted cannot cause a misfit of counts, which the toy statistics do not model.

I expected a closed round's cohort to need its successor's priority, or it would hold up urgent work. That was no better, and [the patch](paths/cohort-takes-its-successors-need.patch) is kept.

## What is left

In the longest waits of seeds 0 to 5 the floor is a few seconds, and Score opened 30 to 80 s after submission. So a site that the rule needs seems to have gone down in between, for up to half an hour, or to have come back to a backlog. I did not trace the fresh seeds.
No order of work can mend the first. Fewer and shorter planning rounds would, as would a cheaper Score for the second.

The model has 0.6.0's 25 rounds and costs, where further outcomes now add up to five rounds. It takes a plan to suit late sites with up to half of the patients, and [real misfits](answers-stand.md#checked-on-fresh-draws) would add to its count. Nothing here was run on separate machines.
