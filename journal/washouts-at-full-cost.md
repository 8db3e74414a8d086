# A washout is charged as in 0.5.0

[Decoys](budget-over-many-cohorts.md) let a week of OMOP studies with several outcomes through a small hospital's budget. They [let an aimed washout through too](bugs/decoys-were-overrated.md), for five times as many studies as 0.5.0.
The two are the same studies: two main outcomes in turn, in a cohort where one patient has had one of them. So a site can hold both or neither, and no upgrade may weaken a hospital's guard.

## Options

The campaign is that of `tests/site/omop/test_budget.py`. The screen has 15 pairs, 80 outcomes and two counts. It and the week, which has four outcomes a study, were replayed at 8,000 people, at a real summary's cost.

| Option | Campaign's studies answered, for 1, 2 and 5 analysts | Screen held, of 17 | Week held, of 241 |
|---|---|--:|--:|
| 0.5.0 | 3, 7, 7 | Not run. A smaller one was held after 6 pairs | 128 of an earlier week's 252 |
| Decoys | 15, 19, 30 | 3 | 14 |
| No credit for them | 7, 9, 13 | Not run | Not run |
| 0.5.0's charge in each analyst's limit, and decoys in the limit for all | 3, 30, 15 | Not run | 20 |
| No decoys, and the larger of 0.5.0's charge and that over the models' wider cohort | 3, 7, 7 | 5 | Not run |
| No decoys, and only the further outcomes' counts over the wider cohort | 3, 7, 7 | 0 | Not run |
| **No decoys, and all of membership over the main cohort, as in 0.5.0** | 3, 7, 7 | 0 | 93, in a prototype |

We had guessed that the decoys were what let a screen through. They were not. To charge one study over two cohorts takes all of its sums to cancel, though Table 1 cannot be subtracted from a model's gradient.
Five pairs that share a drug then seemed to single out the patient who had had the outcome.

The last option is also the least code, and a site's Score pass runs once and not three times. It answers 18 repeats of one study, where the one before it answers 6, decoys 9, and 0.5.0 answers 12.
The decoys' code is `paths/decoys.patch`.

## What it costs

- That part of R8 is open again. Three tests that the decoys passed are expected failures. A cohort's three outcomes, each for three estimands, are held after 7 studies of 9, as in 0.5.0.
- As in 0.5.0, the models are not charged for a patient whom the washout leaves out, though they are fitted on her. Her further outcomes and her death are charged.

## What still differs from 0.5.0

With a new comparator for each pair of studies, a campaign is held after 5 studies, or 9 if analysts share it, for 4. A washout of one outcome that analysts share is held after 9, for 8.
0.5.0 took a patient's arm for one fact in every pair of drugs, which is also what held every screen.

**This was undone,** since it made three passing tests of ordinary work fail. Its code is [kept](paths/washouts-at-full-cost.patch).
