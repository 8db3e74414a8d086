# Hospital stays: transfers, discharge and readmission

How is the project's first question, early anticoagulation and 90-day readmission, asked of OMOP tables?

## The problem

A transfer is a new visit, so it counted as a readmission. And the clock began at admission, so a drug that shortens the stay gave its patients more days in which to come back.
These are single draws of 30,000 patients at eight hospitals, from the generator of `readmission.sh`. The true effect is 0, and figures are per 1,000.

| The tables have | 0.6.0, plain visits | Now, the same study file | Now, with `gap_days`, `next` and `from` |
|---|---|---|---|
| Transfers, fewer if treated | -49 (-60 to -38) | 0.4 (-9.6 to 10.6) | -3.5 (-13.2 to 6.4) |
| Shorter stays if treated | 20 (10 to 30) | 17 (7 to 26), which is right for a clock that starts at admission | 2.2 (-8.2 to 12.7) |
| The indication on day 0, which the history now reads | 54 (44 to 64) | -2.0 (-12.1 to 8.1) | 0.2 (-9.8 to 10.4) |

With all three, a true effect of -46, and a tenth dying in hospital, 97 of 100 intervals covered, at 8,000 patients. The mean error was -0.6, with a standard deviation of 9.8, and the mean width was 38.
One interval was twice as wide, with a warning. That was not traced.

## The design

`data/omop/stays.py` works on the table of matched records, so every role sees the same episodes and the account of records needs nothing new.

- **`gap_days`** rewrites a set's records as episodes.
- **`next`** is expanded to the entry event's concepts when the design is made. So the policy, the vocabulary and the account treat it as any other set. Its records up to the discharge are then dropped.
- **`from = "discharge"`** gives each row an origin. The compiled times count from it, and the landmark becomes one more rule of the cohort. The estimator sees an ordinary survival study.

| Choice | Other way | Why |
|---|---|---|
| Shift each row's times when compiling | Delayed entry in the estimator | The horizon counts from discharge too, so no row enters late. Nothing after the compiler changes |
| A death in hospital is a death on day 1 | Leave the row out | The treatment can change who survives, so that would select on an outcome |
| Add the outcome `death_from_any_cause` | A new field for the competing risk | It gets the same estimator, noise, report and budget with no new code |
| Another outcome between the landmark and discharge is ignored | Count it as a prior one | It follows the treatment, so it may not decide who is studied |
| Plain admissions join across a night, and other visits only if they share a day | Join all alike | A return to the emergency room on the next day is what such a study asks about |

These were weighed by reasoning, and only the first column was built.

## Every stay as a row

`episodes = "all"` keys the compiler on the person and day 0. A patient's rows share her key, so folds, floors, variances and the budget treat them as they do a flat table's repeated rows.

| Choice | Other way | Why |
|---|---|---|
| The sparse stage is fitted on one random row of each patient, and scores all | Weigh each row by one over her rows, in each sum | Every sum that hides a row then hides her, including sums that are added later. The other way needed a change to six sums in a file that was being rewritten |
| The history's balance gives each row its share of her limit, and is scaled by the rows that the noise hides | One row each here too | The weights balance all rows, so a sample of one row each would show imbalance that is not there |
| Transfers are left out for each row, by a view | Delete them from the matches | One record is a row's readmission and the next row's entry. Dropping the deletion altogether was wrong, though: the account then took the entry stay for a rough-dated outcome. A replay of 338 recorded cohorts found that |
| Coverage counts patients: a site's rows over the network's mean | Count an absent site at four stays for each patient | Sites register only patients. A factor is no bound, and it would triple an absent site's share in an ordinary study |

These were weighed by reasoning, and only the first column was built.

### A patient with 60 stays showed in the others' weights

A test adds one such patient to a hospital of 2,500, and compares every sum with its noise. Her own rows were within the limit of 2.5. But the fits counted each of her rows, so she moved everyone else's weights. Flat tables with repeated rows had the same fault.

| Largest move, in deviations of the noise | A patient with 1 stay | With 60 | With 60, counted as at most 3 or 4 patients |
|---|--:|--:|--:|
| A fit's gradient | Under 1.5 | 28 | 2.0 |
| A fit's curvature | 40 | 661 | 49 |
| Any sum of Score | Under 1.5 | 18.7 | 2.5 |

Each is one draw. The last column is with a limit of 4 rows. What was kept is three times the site's mean number of rows, so that a table in which everyone has 20 rows is fitted as before; it gave 2.5 in Score too, and at 9,000 patients.
`Sample.room` holds it, for the regressions and for balancing. My wrong guess was that the flat path already counted patients everywhere, so that only the histories needed care. The test found it only when a change of the noise took one sum to 2.74.
The fits' noise is scaled to a usual patient and is no bound, as the first column shows. The search for terms at a site still reads all of her rows.

### Trials

`python -m benchmarks.accuracy.omop.stays`: 12,000 patients at eight hospitals, 104 draws a run, which take the eight mixes of the three traits in turn. Figures are per 1,000.

| First seed | Code | Covers | Bias | Standard deviation | Width | Subgroups | Profiles | Hospitals |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 100 | Before the limit above | 98% | -0.4 | 7.1 | 29 | 93% | Not measured | 97% |
| 300 | The same, with fewer rounds | 96% | -1.7 | 7.3 | 28 | 96% | 96% | 97% |
| 500 | With the limit | 97% | 1.3 | 6.4 | 29 | 94% | 96% | 98% |

The first run's profiles covered 50%, which was the benchmark's fault: it compared them in a shuffled order.

The one wide interval of the first section is probably explained. That generator has measurements only on day 0, so the table seems to begin a year late, and some sites count as lacking it. The same warning came up in the first draft of `omop-stays`.

**Tests:** `tests/data/omop/test_stays.py` compares random patients with the rules written out for one. `tests/data/omop/test_readmission.py` has the frequent patient.
