# A slow site's work, and a budget that grew with the week

[On separate machines](where-the-time-goes.md) the OMOP hour waited 55 s beyond its rule at the median and 654 s at worst, and the flat week 57 s and 481 s at the 95th percentile. The goals are 150 and 60 s. This entry follows the logs.

## The OMOP hour, study by study

Hospitals are numbered from the largest. These are the 15 studies that had published.

| Beyond the rule, s | Where it went |
|--:|---|
| 654 | Hospital 3 froze 84 s after submission, for 577 s. Score opened at 116: Profile took 52 s, Learn 48 and Census 15 |
| 524 | Hospital 1 ran at 0.11 for the first 308 s, and its two compilations were other studies'. It had this cohort at 442 s, and Score then took 82 |
| 433 | The same slow spell. For 418 s the cohort shared the site with that of **a study that had already published** |
| 122, 55, 51 | A needed site returned, and took 27 to 54 s to start, compile and score. The first had gone down again, after the outage that the measure excuses |
| 106, 85 | Profile took 72 to 89 s, as four studies compiled at once, and Learn about 55. Hospital 1 was needed, and slowed within 15 s of Score's opening |
| 106 | Every site was up, so the measure excused 16 s. The study waited its 120 s for slow hospital 1, as its rule asks |
| 33, 27, 22 | Profile took 69 to 93 s, so Score opened after `wait_s` |
| 10, 3, 2 | Closing Score, and in the first a site that had returned |

We had believed that a needed slow site goes through every round. It did not: it was left behind in Profile, and did only its cohort and Score. **The fault was in what it compiled first.** A cohort that outlasted its round kept that round's need for ever, and could not be spare.
The task that hospital 1 "abandoned" was such a cohort. It logs that when the cohort is done and the round's answer is no longer wanted, so nothing was lost.

## Virtual time, corrected

The model now has the logs' costs: compiling by people and rows, half a second on the links and as much to close each round, machines up to 1.8 times slower than the fastest, and two tasks at 0.58 each. It gives 721, 429 and 473 s for the three worst studies above.
With those costs the old scheduler's 95th percentile over three hours was 731 s, where we had published 204.

An hour takes two core-minutes, so I tuned with [the two schedulers alone](paths/schedulers_in_fixed_steps.py), which take ten seconds. On three seeds that had 34 studies over 150 s, for the model's 32. It has no ledger, dry runs or new plans.
One outage decides a seed's 95th percentile, so the trials give the mean wait with each study capped at 300 s.

| Seeds 0 to 15, compiling at a quarter of the logs' cost | Capped mean, s | Over 150 s, of 640 | Score opens, s |
|---|--:|--:|--:|
| Before | 51.5 | 61 | 64 |
| A cohort has the need of its study's next task | 52.8 | 67 | 64 |
| And Score is spare at a straggler that the rule can spare | 50.4 | 62 | 64 |
| And an oracle leaves each slow site at once | 45.1 | 49 | 53 |

| Seeds 0 to 11, at half the cost | | Of 480 | |
|---|--:|--:|--:|
| Before | 59.7 | 61 | 78 |
| The second and third rows above, with haste that adds up and knows a site's size | 57.6 | 57 | 73 |
| And a needed straggler's cohort is never spare | 58.0 | 59 | 72 |
| And one cohort does not pause for another | 55.0 | 57 | 72 |
| Or else need comes before analysts' shares altogether | 50.7 | 49 | 69 |

So the fault that the logs showed gains nothing by itself. Need hardly decided anything, since it counted only among analysts within 3 s of each other's time, and a slow site's tasks take minutes. Time that nobody else had wanted was held against an analyst too.

| What landed | Why |
|---|---|
| Need outweighs twice the site's last Score, and pauses a task that lacks it | It keeps a bound on starving, in the site's own units |
| Shares are forgotten when the site has nothing needed to do | |
| A short round begins beside long tasks | In a screen, two compilations held up every round of the same analyst |
| A pending study's spare work pauses a published one's | |
| A task that fills the memory keeps others out for 30 s, and not for ever | H8. It can lose its work once |
| Haste adds up a site's overruns, and allows 2.5 times what its own size explains | A site at a seventh of its pace cost 3 s in each of four rounds, each just under the limit |

| Fresh seeds, before and after | p95, s | Over the goal | Capped mean, s | Patients in all of planning |
|---|--:|--:|--:|--:|
| OMOP at the logs' costs, 320 studies | 400; 238 | 58; 46 | 80; 65 | 71.9%; 71.3% |
| OMOP with compiling at 0.12 of that, as it now is, 480 | 122; 110 | 19; 12 | 27; 24 | 78.2%; 78.2% |
| Flat, with the cheaper budget below on both sides, 800 | 180; 145 | 144; 135 | 31; 30 | 79.0%; 79.9% |

The second row's seeds, 20 to 31, are kind. Seeds 0 to 11 gave 179 s before, and 171 with a version close to what landed. So cheaper compiling is most of the gain, and the goal is met on some hours only.

### What failed

- **Haste at 1 s dropped a healthy site.** On overloaded cores it was hurried out of one round, and then missed Score, since being left behind lasted for the study and marked it slow for others. Haste now needs 2 s, in rounds of over 1 s, and says nothing of Score. That gave back most of what it had gained in planning. A healthy site was then lost for one lag of 3 s in round 7, so any site that answers the round before Score now begins Score with no charge. The figures above are from before that.
- **Spare Score** could keep a site out of a version that was still waiting for it, and pausing by need made it needless. It went.
- **1.25 times the line, for 1.5,** opened Score 3 s sooner, by leaving healthy sites out. Timing sites by the clock did the same.
- I did not merge the three measures of a straggler. The two patient ones keep digests the same on a busy machine, and only real processes under load can show that another would.

### What stands in the way

With compiling at 0.12, Score opens after 52 s. Healthy sites and their links take 32 of those, closing rounds 10, slow sites 5, and absent or returning ones 4. In the lists that I read, over half of the studies beyond the goal had met an outage of a needed site between submission and its Score, which the measure does not excuse.
No order of work mends that. Fewer and cheaper rounds would.

## The flat week

At the second largest site, Profile took about 0.8 s in the first minutes and 3 to 16 s after twenty. That is the budget's check, and a late site pays it within Score. So hospital 1, at 0.11, needed over two minutes for a Score, and had a backlog of over 20 studies that lasted 200 s after it recovered.

We had measured the check at 0.16 s on 8M rows, with five cohorts and three subgroups. The week's studies have eleven subgroups and many cohorts. They cut 1.4M patients into 460,000 cells by 800 sets, and each of a dozen regressions went through every cell.

| 76 studies at that site, in process | Core-seconds | The last 16, each |
|---|--:|--:|
| Before | 261 | 7.0 |
| Leverages rule out most cells, and sets are added in single precision | 132 | 2.5 |
| And each clue to structural zeros is followed through the table once | 85 | 2.1 |

Each is one run on a busy machine, the last 16 of the lower rows under a profiler, and every verdict was the same.

No sums can tell more of a patient than all of the sets would with no noise. That leverage is one number for each cell, and a new set only adds to it, so it is kept. A regression then needs only the cells that it cannot rule out.
My first version took the new sets' block of the inverse, and got negative variances, since sets are often sums of others. A Cholesky factor has no such trouble.

A bound from the overlaps alone would need no pass over the cells, but by arithmetic it is useless once two subgroups differ by a year of age in a narrow cohort. What is left is two passes for each batch of new sets, so the goal of 0.5 is missed at this size. A native kernel on the packed bits is the next thing to try.

A regression is also worked out once for every multiple of noise, since the new study has few sums. That halved the check in a screen of four outcomes, from 1.4 to 0.7 core-seconds under the pace below.

## Are the sit-outs real?

**In the week, yes.** At 30 patients an arm, on the worst seed, three patients had an exposure over 3 when the site first sat out. Studies with and without an age limit or a period leave them alone, and two early ones had the usual noise. Even at 16 times, each study on the other side adds 0.1.
Starting the noise earlier took 26 and 98 sit-outs to 17 and 61, with more noise on twice as many studies' outcomes. Letting a study take three tenths of what is left gave 41 and 116.

**In a screen, the exposure is real but most sit-outs are not forced by it.** Each patient in question has a leverage of 1: some pairs leave her alone. But the site sat out at exposures near 2, of a limit of 4, to save room for studies that never came. Few pairs bear on any one patient.
The cap of 768 sums, which I suspected, played no part.

| 231 pairs of four outcomes, at 20,000 people | Sat out | With 16 times the noise on outcomes |
|---|--:|--:|
| As it is | 68 | 104 |
| Five times the shares | 41 | 100 |
| Noise from 0.1 budgets, for 0.4 | 99 | 13 |
| That, with twice the shares, and three fifths at the most noise | 0 | 62 |
| The same, but the most noise takes an outcome no further than any other does | 9 | 51 |

The fourth row lets a reader gain. He sends an OMOP campaign as a screen, and takes an outcome's exposure to 1.98, where single studies give 1.54. The fifth holds him to 1.34, and none of seven such campaigns learns more of the outcome.
But it makes a flat site with 25 treated patients sit out of part of a series of 60, which `test_a_long_series_is_shared_out_from_its_first_study_and_tells_no_more` forbids. So it is [a patch](paths/a-screens-own-pace.patch).
The stricter bound is needed only where membership costs more than the outcome by a wide margin, as it does with histories, so that is the thing to try.
