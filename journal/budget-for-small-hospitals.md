# More noise, in place of holding ordinary work

R8, and the outside case `ordinary_pairs_are_held`. Release 0.6.0 held 153 of a week's 244 studies and dry runs at a hospital with 30 patients an arm, and 59 at one with 300. It also held plain drug pairs at large hospitals,
and a check took 5 core-seconds by the end of the week. `python -m benchmarks.privacy.small_hospitals` has the measures.

There were two causes. [The false accounting](bugs/budget-held-pairs-for-false-reasons.md) is mended. What is left is true: `age < 90`, a period or a washout removes one patient, and a week of studies with and without her averages the noise away.

## Reading each study once

0.6.0 placed every earlier study's columns beside the new cohort, under new names, and evaluated all of their conditions again. Now a sum is read once, on its own table, into a set of patients.
Patients who are in the same sets form a cell, and the regression needs only the sets' overlaps and one pass over the cells. The sets are a cache in `data/budget/`, and the record still holds only questions.

| A check in the week's last quarter, in core-seconds | 0.6.0 | Now | After a restart |
|---|--:|--:|--:|
| OMOP, 30 an arm | 1.5 | 0.1 | 0.1 |
| OMOP, 300 an arm | 3.1 | 0.26 | 0.4 to 0.8 |
| A flat table of 8M rows, in memory | Not run | 0.16 | 0.13 |
| A screen of 231 pairs by 130 outcomes | Not run | 1.7 to 2.1 | 1.5 |

The machine was busy with other work. A restart here is a new `Budget` in the same process, so it leaves out parsing the questions and opening the cohorts.

- A formula's movement is rounded to four bits, and each bit is a set. Rounding could give false cover, but any formula also goes through `substitution.py`, which is exact and still reads the tables at every check.
- Memory is a bit for each cell and set. A week has a few hundred cells. Hundreds of unrelated conditions on 8M rows could make every patient a cell, and take about 100 MB for each 100 sets.
- A study is judged once, before Profile, and its cost is set aside. Without that, a burst of studies would all choose the usual noise, and sit out at Score after all their fitting.

## The designs

Each ran on the mended accounting, on the same week. `paths/budget_other_designs.py` has the first three.

| Design | Sits out, at 30 and 300 an arm | Protocol | What is wrong with it |
|---|--:|---|---|
| Sit out, and nothing else | 152, 75 | Exact | Late in a week, a network of small hospitals fails most studies' coverage |
| Move patients: waive a rule that removes a handful, once a limit nears | 53, 0 | Bent in 72 and 127 studies, by 1.7 and 3.9 patients | A patient of 93 counts in `age < 90`. To say where and how many tells of those very patients. It misses the goal at 30 |
| Require a crowd in the sealed total, at its best | 0, 0 | Exact | A reader subtracts the same studies of the other hospitals, about which this one is never asked. He is right in 93%, for 87% |
| **More noise** | 16, 0 | Exact | Below |

The moves here are a last resort, so one analyst's limit is as it was, and the reader with new padding gains nothing. Moving single patients towards earlier sets, from the first study on, sits out of under 6%, but lets that reader reach 92%.
The crowd was credited in full, with only the open part charged. To stop its reader, the key-holders would need every hospital's record of sets. The history's rounds also open sites singly.

These were reasoned, and not built:

| Design | Why not |
|---|---|
| Leave out a fresh secret few | It hides a count, but not her rare traits or history, which are most of the cost. That was [the decoys' mistake](bugs/decoys-were-overrated.md) |
| Stay out of the history's rounds, or weigh less in them | I guessed that they were 60% of the cost. In real summaries they are 45%, which is not enough. If every site stayed out, nothing would be adjusted |
| Weigh less in every round | It harms no other site, but every count and variance would then be of something else |

## More noise

The bound does not change: the same regression, on the noise that each study truly had. A total takes its noisiest site's scale, so one small hospital's need costs the whole network, and the first version cost too much.

| Width of the interval, at 20 hospitals and 13,000 patients | Usual | 16 times all the variance | The same, but for the sums of outcomes |
|---|--:|--:|--:|
| A common outcome | 21.3 | 23.0 | 20.4 |
| A rare one | 5.3 | 8.1 | 4.8 |

Those are per 1,000, and the means of two draws. What is exposed is nearly always membership, and the outcomes' sums are centred, so they are spared. I left each of 15 patients out of a real summary with that noise.
The median one told 0.31, where 0.38 is charged. Two told 1.1 and 2.6, as those with an event would. Outcomes are charged in their own columns, and never added to membership, as in 0.6.0.

This is the `accuracy` command, on eight worlds of 12,000 patients at three hospitals, all of which have the noise. The figures are points of risk.

| Multiples, on outcomes and on the rest | Common outcome: bias, error, width | Rare outcome |
|---|--:|--:|
| 1, 1 | -0.03, 0.51, 2.38 | 0.09, 0.15, 0.52 |
| 1, 16 | 0.14, 0.51, 2.12 | 0.09, 0.14, 0.49 |
| 16, 16 | 0.10, 0.64, 2.56 | 0.10, 0.28, 0.83 |

The shift of 0.17 is 0.3 standard errors, and the narrower interval suggests that less of the history is adjusted for. Twelve worlds showed no shift before the history's model was reworked. Eight are too few to judge coverage.

### How fast to spend

Exposure by subtraction is about the smaller of two precisions, with her and without. So the first studies on the scarce side are a debt, which falls due as the other side grows. Starting early matters more than anything else.

| Rule, on the week at 30 an arm | Sat out |
|---|--:|
| No more noise until half of the limit, and then a quarter of the rest for each study | 62 |
| Fixed steps of the limit for each multiple | 27 to 38 |
| From 0.3 of the limit, with 3 to 10% of the rest | 11 |
| The same, once a study that "adds nothing" could no longer creep past the limit, and sites stopped at nine tenths | 53 |
| From 0.3, with the outcomes spared | 61 |
| The same, and sitting out of a study that would take over a tenth of the rest | 40 |
| **From 0.2, with 2.5 to 10%** | 16 |

These were tuned on seeds 1 to 3, so they flatter. Those weeks have 16, 17 and 90 sit-outs at 30 an arm, and 0, 0 and 1 at 300. In the third week, two early studies with `age < 90` had the usual noise, since nothing was yet exposed, and no later noise could repay them.

An analyst's own limit gets no more noise for her first 31 studies of a column. With it, a reader would fill the gap that 0.6.0 left below the limit, and a second study's digest would depend on the first.
After 31 it is shared out too, which took a screen's sit-outs from 173 of 231 to 72, or 17 with `noise = 2`. That hospital has 20,000 people, and cohorts of 258 to 6,600.

## Readers

Of 37 flat campaigns by one analyst, 36 are first stopped at the same study as in 0.6.0 if they keep the usual noise. The other is stopped sooner, since a further outcome now costs more.
The five OMOP campaigns are stopped at the same study. A washout with several outcomes is stopped after 6 studies, where decoys allowed 15.

This is how often a reader is right about the worst hidden patient, for outcomes of 20% and 1%, if he submits all 200 studies. It is worked out from the sets and the noise.

| Campaign | One analyst: 0.6.0 | Now | Ten analysts: 0.6.0 | Now |
|---|--:|--:|--:|--:|
| With and without one patient | 86.7, 86.8 | The same | 94.2, 94.2 | 93.2, 93.3 |
| Two subtractions | 86.6, 86.9 | 85.4, 85.9 | 94.2, 94.4 | 92.3, 92.5 |
| New padding each time | 86.7, 86.8 | The same | 94.2, 94.3 | 92.7, 93.9 |
| Two subgroups | 84.1, 84.6 | 82.7, 83.2 | 92.1, 92.3 | 90.9, 91.2 |
| Padding by plain limits | 86.7, 87.0 | The same | 94.2, 94.5 | 92.7, 93.3 |

Ten analysts with new padding reached 95.0 when an outcome's noise rose only from half of the limit. It now rises from 0.3.

**Sparing the outcomes let one reader gain.** In OMOP studies membership is the dearest column, so it stopped a campaign when the outcome was at half of the limit. With outcomes spared, 17 analysts took the precision of their difference from 2.00 to 3.15.
So an outcome's noise now aims at the share of the limit that it would have reached then, and they get 1.88.

| Way to do that | Sat out, at 30 and 300 an arm | Studies with more noise on outcomes, at 300 |
|---|--:|--:|
| Not at all | 17, 0 | 31 |
| Each column by its own cost, and sit out past that | 36, 39 | 35 |
| The same, but add the most noise in place of sitting out | 10, 0 | 72, of which 42 at 16 times |
| **Every outcome by the main one's cost** | 16, 0 | 59, of which 3 at 16 times |

Several analysts can still learn more of a further outcome than they could, but no more than by making it the main one. A far longer campaign at the most noise can also go further, up to the limit.

## Who is asked

A site sits out by a regression that reads no outcome: each outcome counts as summed over its whole group. Otherwise `died OR fell` would make a site's part depend on who fell.
The noise may follow outcomes, since it biases nothing. Without that, 34 to 70 of a flat week's 200 were held. With it, none of nine such weeks had a hold or a sit-out.

## What is left

- A hospital with a few dozen patients in an arm can still sit out of much of a week, and any hospital of part of a large screen.
- **One thing got worse.** Decoys let one analyst's nine studies of three outcomes through a hospital of 300 people. It now sits out of the ninth. More noise there would also let a lone reader past 0.6.0's stop. The decoys' code is `paths/decoys.patch`.
- A tiny hospital raises a large network's noise, where sitting out would cost less. Only the planner could weigh that, if Profile summaries stated the need.
- A study with more noise has a digest that depends on earlier studies. Its result says so.
- A site that sits out does not tell its cohort's size, so it counts against the coverage rule at its registered bound.
- `noise` lowers the charge for fitting rounds that do not get it, as it did in 0.6.0.

## Tests

| Test | Change |
|---|---|
| `tests/omop/test_decoys.py`, and `test_a_study_whose_cost_is_unknown_may_be_from_before_decoys` | Gone with the decoys |
| The two weeks of ordinary work that went with [the crowd](budget-and-the-crowd.md) | Restored, and they pass |
| `test_a_shared_washout_is_held_though_its_outcome_is_common` | The same studies as one of those. It now bounds what they tell, by what nine did |
| `test_a_washout_campaign_is_held_despite_the_decoys` | Under 8 studies, for under 16 |
| `test_a_washout_campaign_is_held_once_it_shows_a_usual_patient_through_the_decoys` | At most the budget, for 1.2 times it. Its lower bound is now two studies later |
| `test_an_outcome_that_one_patient_has_had_may_be_studied_for_each_estimand` | An expected failure again. Decoys passed its ninth study |
| `test_the_budget_follows_a_patient_through_new_names_and_designs` | It expects a sit-out, for a hold |
| The benchmark's `omop` week | Replaced by `week`, on which the figures for 0.6.0 were measured too. Those approved and charged each held study, and it charges none that is held or sat out |
| `test_the_bytes_are_pinned` | A protection has a third number |
| The checker of promises | Its tight site also sets `hold`, and it recomputes a summary with the noise that the summary states |
