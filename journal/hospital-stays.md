# Hospital stays: transfers, discharge and readmission

How is the brief's own question, early anticoagulation and 90-day readmission, asked of OMOP tables?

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

## Not built

`episodes = "all"`. The compiler joins on the person throughout, and the sums for the history bound one row a patient, so both must learn of repeated rows first. A study that asks for it is refused for its unknown key.

**Tests:** `tests/omop/test_stays.py` compares 400 random patients with the rules written out for one, for two gaps and both origins.
