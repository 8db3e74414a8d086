# The long tail

With three of 40 sites down and two slow, the slowest 5% of studies should wait at most 150 s beyond their rule, or 60 s for flat tables. [One scheduler](one-scheduler.md) left 204 to 334 s in virtual time, and did not trace it.

## Why the slowest were slow

`benchmarks.speed.omop.virtual --over 150` now names the last site to answer Score, with its faults. On seeds 0 to 11, 43 of 480 studies passed 150 s.
In about three fifths of them a site that the rule needed went down after submission, and before it had answered Score. The measure excuses no such outage. Most of the others needed a large site that ran at a tenth to two fifths of its pace.
Nothing can be done for an outage once it has begun, so the lever is the time until Score opens. That was 61 s on average, and about half of it was Profile.

To find the limit, I let an oracle leave each slow site out of planning at once. Over the 12 seeds the 95th percentile fell from 310 to 171 s, and 43 studies to 27. So at these costs no scheduler meets the goal, and the rest must come from cheaper rounds.

## Hurrying

Patience with a slow site keeps a study's digest the same as in a run with no fault. But nearly every study in that hour has already lost a site, and then patience keeps nothing.
These are the first 1,000 s of eight seeds, with 96 studies. Those still pending at 1,250 s were cut short, so only the first two figures are sound.

| In a plan that already lacks a site | Score opens, mean | Patients in all of planning | Over 150 s |
|---|--:|--:|--:|
| As before | 60.7 s | 81.2% | 16 |
| Leave a site at twice its slowest peer's time, in Census too | 53.1 | 79.1% | 12 |
| The same at 1.5 times | 52.4 | 78.6% | 12 |
| At twice what a line through the answers gives the largest site, counting a slow site's queue | 53.6 | 80.0% | 11 |
| **The same at 1.5 times** | **50.2** | **79.6%** | **9** |
| The oracle | 37.6 | 77.3% | 8 |

I expected the first to get most of the oracle's gain. A trace showed two reasons why not. A small slow site that has answered becomes the slowest peer, and doubles everyone's allowance. And a slow site's time began again from nothing when it reached the task, after 30 s behind another.
What landed spares Census, as [a needed site must stay in it](one-scheduler.md), and stops before the plan would lack 45% of the patients.

| Whole hours, seeds 0 to 11 | p95 | p99 | Mean | Over 150 s | Planned again | Score opens |
|---|--:|--:|--:|--:|--:|--:|
| Before | 310 | 1,008 | 67 | 43 | 5 | Not recorded |
| **What landed,** with the rule for `size` below | **204** | **637** | **49** | **34** | **0** | 47 s |
| The oracle | 171 | 811 | 51 | 27 | 3 | 35 s |

Single hours ran from 87 to 977 s, and five of the twelve met the goal. I chose the rule on parts of eight of these seeds, and ran no fresh ones. The model still has 0.6.0's 25 rounds and costs.

`--flat` runs the flat week in the same way. Before these changes, seeds 0 to 3 gave 117, 30, 54 and 39 s, or 52 s over 800 studies. The first seed's tail is a backlog of Score at the largest site, which ran at a tenth of its pace for nine minutes. I did not run it again.

## Two stalls that virtual time lacked

An OMOP hour on 14 machines showed both.

**A rare drug's absent sites counted 25 times over.** A site lists about 4,000 concepts, and any other counts as the commonest that had no room. In a synthetic site of 280 events a patient, that was 1,175 of the sample, for a drug with 25.
So a study with 87% of its patients could not even close Profile. Virtual time takes every bound to be 2% over.

| Option | Verdict |
|---|---|
| A lower bound for unlisted ingredients alone | A coordinator cannot know that an id is an ingredient in that site's vocabulary |
| A sketch of the counts | By arithmetic, a third of rare ids would collide with a common one |
| **List the rest by id, in tiers of counts** | 64 KiB hold about 12,000 more |
| **Sample 200,000 people, for 50,000** | With both drugs listed, the bound was 3.7 times the cohort, and is about 2 by arithmetic. It costs about 3 core-seconds for each version of the tables |
| Remember sizes from earlier studies | Not built. It would help most now, since pairs recur |

A set of many drugs that are each too rare to list still counts at 21 or more for each, which is what is left of H4.

**`size` discarded 3 of 15 plans.** It added up every site that had missed any of 25 rounds, though each round had most of the patients. I nearly dropped it, and measured first, in the outside OMOP world. Moves are in the whole plan's standard errors, on 12 draws, and good to about 0.05.

| Missing | Ever missing | Move | Cover, against 94% |
|---|--:|--:|--:|
| 78% throughout, on 18 draws | 78% | +0.88 | 89% |
| 50% early, and 28% later | 78% | -0.06 | 96% |
| 28% early, and 50% later | 78% | -0.35 | 93% |
| Those two in turn | 78% | -0.22 | 94% |
| One small site early, and 50% later | About 65% | -0.21 | 95% |
| 28% early, and 22% later | 50% | -0.25 | 94% |
| 50% from round 5 | 50% | -0.19 | 98% |
| 50% from round 9 | 50% | +0.08 | 96% |

So a plan stands if no round lacked over half, and no more than two thirds were ever missing. That is no worse than what already stood.
**The last three rows are a fault of their own.** A site that leaves midway through the sparse fit moves the estimate by a fifth of a standard error, where one that is absent throughout moves it by 0.05. I guess that the penalty stays that of the rows that began the fit. It is not fixed.

Three like sites of five that are paused in one round still cost a new plan if `wait_s` is short, since that round did lack most patients.

## A backlog of estimates

In the outside case `backlog_starves`, a site returns to 100 of one analyst's studies, and another analyst submits one. Each of her rounds took 0.5 s at the sites and 3.5 to 4.8 s to close, since the coordinator's workers took jobs in order of arrival, and a study needs no place to publish.
An analyst now has no more jobs in hand than there are workers. On a busy machine the case failed two runs of three before, and then passed three of three, in 8 to 11 s against limits of about 20.

## Subgroups

Of 46 studies of the flat week, at 1.2M rows and with its faults, one was planned again for `subgroups`, one for `size` and two for `units`. Those two were narrow cohorts, in which the largest hospital's lab lay far from the others'. With it in the plan there was no such finding. I left that alone.

More room in the plan would double a small subgroup's noise. But a study with many subgroups already has higher limits than accuracy needs, since its noise must hide a patient in each. So a subgroup now needs only what it would have alone.
My first version had no other condition, and passed worlds whose intervals were twice as wide as a new plan's. Binned by the limit that the whole plan chose, widths were alike up to 1.5 times, and 1.4 to 3 times beyond. So that is a misfit too.

These are 400 fresh draws, with two or eight subgroups. A fifth of the patients are late, and are older and treated otherwise.

| Misfit | Draws | Squared error; the whole plan's | Cover | Width |
|---|--:|--:|--:|--:|
| By neither rule | 193 | 0.91; 0.92 | 97% | 1.04 |
| By the old rule alone | 130 | 0.96; 0.91 | 97% | 1.04 |
| By both | 77 | 0.74; 0.82 | 100% | 1.20 |

## Not reached

H8: a long task with most of the memory can give way only by losing its work. H14 and H16 were seen at 1,000 sites and under heavy faults. Outages after submission and the two stalls above would explain a quarter of an hour, but their runs were not repeated.
