# Dates, identifiers and other things that a source can hide

This supersedes what [canonical rows](canonical-rows.md) says of dates, which were text.

## The problem

Release 0.2.0 was tried on tables as hospitals keep them, and published wrong numbers without a warning. A date of admission was
1,826 categories, cut to 200, and so went unadjusted: -0.055 for a true 0. Rows repeated under `person_id` halved the standard error.
PostgreSQL's `money` was 100 times too large. Each was one example of a kind, so each fix below is for the kind.

## Dates

| Option | Verdict |
|---|---|
| Keep text, and turn a column's levels into numbers when a study encodes it | No. Timestamps pass the 32,767 levels that text may have, and every reader of a column would need the rule |
| Store plain numbers, and turn `'2024-01-01'` into 19723 wherever it is compared with one | No. `admit_year >= '2024-01-01'` and `admitted >= 2024` would both be wrong in silence |
| **Store numbers, under a kind of their own** | Chosen. Estimators see numbers and need no change. Only conditions, and the check that a follow-up time is no date, look at the kind |

Other numbers are kept in single precision. In days since 1970 that is a step of 169 seconds, so 23:59 on New Year's Eve would
have passed `>= '2025-01-01'`. Dates keep double precision, and narrow to single only where that is exact, as whole days are.

`01/02/2024` is refused until `date_order` is set, even if another cell has a day over 12. Guessing from the column would read a
table one way today and refuse it after a refresh.

## Text that is nearly numbers

The same cells can be a code or a measurement, and the wrong reading is silent either way. The rules, by what can be known:

| Cells | In CSV | Where the format says text |
|---|---|---|
| Any with a leading zero | Codes | Codes |
| Whole numbers | Numbers | Codes |
| Over 20 different fractions | Numbers | Set aside, unless some are like `V70.0` |
| Over 20 different values with a unit | Set aside | Set aside |

Making `01` to `12` text would have broken `month >= 6`, so text that is all numerals can be compared with a number. For
`age >= '18'` on text we first meant to compare as numbers. But `dx BETWEEN '390' AND '459'` must take in `4280`, as it does in SQL.
So the comparison goes ahead if both orders agree on every level, or the column has lettered codes, and is otherwise refused.

## Identifiers

Refusing every table with a `person_id` would be safe, but OMOP and CDISC extracts all have one. Using it is always valid: clustering
by a column that is not the patient only costs precision. So each column with a usual name is hashed in the one pass over the source,
and the choice is made afterwards, when its blanks and repeats are known. A pass ahead of the reading would double a CSV file's time.
Names such as `id` and `pid` (also a disease) count only with 50 values or more, so that a flag cannot make a table of two patients.

### Repeats also broke the models

We expected that finding the identifier would end it. It did not: with six copies of each of 6,000 patients the estimate was -0.015
(-0.037 to 0.008) for a true -0.1, under `patient_id` too. Folds kept patients apart, but the search and the penalties took six rows as six
pieces of evidence, and learned each patient by heart.

| Option | Verdict |
|---|---|
| Fit on one row a patient | No; not built. Where sicker patients return more, it fits another population than the rows that are scored |
| Drop a row equal to the last one | No; not built. Nine stays without the event and one with would become one of each |
| **Divide each model's likelihood by its labels' design effect** | Chosen. One factor in `Likelihood.errors` reaches the search, the penalties and the pooling. It is exactly 1 without repeats |

Four sites of 1,500 patients, a true effect of -0.1, 24 seeds each (`journal/paths/repeated_rows.py`):

| Rows a patient | 0.2.0: error (RMS) | Standard error | Covered | Tempered: error | Standard error | Covered |
|---|--:|--:|--:|--:|--:|--:|
| One | 0.0113 | 0.0120 | 23 | 0.0113 | 0.0120 | 23 |
| Six copies | 0.1225 | 0.1069 | 20 | 0.0142 | 0.0120 | 23 |
| Thirty copies | Not run | | | 0.0105 | 0.0120 | 24 |
| 1 to 60 copies, by Zipf's law | 0.1494 | 0.1002 | 23 | 0.0309 | 0.0297 | 22 |
| Four stays in one arm, each with its own outcome | 0.0085 | 0.0078 | 22 | 0.0063 | 0.0060 | 24 |

The design effect is judged on a fit's first 2,048 rows, so it is rough for a rare outcome.

### The network's turns

The network's steps have a set length, so dividing its likelihood changes nothing. We looked for harm at four sites of 400,000 rows, with
training forced on. Figures are the estimate's distance from the oracle's, in standard errors, and then its scores' spread over the oracle's.

| World, copies, draws | No network | Trained | Trained, with steps shortened by the root of the design effect |
|---|--:|--:|--:|
| `layers`, 16, three | 2.98, 1.01 | 1.60, 1.01 | 1.55, 1.02 |
| `products`, 16, three | -0.16, 1.04 | -0.05, 1.03 | 0.01, 1.04 |
| `products`, 64, one | 1.74, 1.04 | 1.22, 1.00 | 1.38, 1.03 |

**We expected a bias, and found none.** Shorter steps gained nothing, and were not kept. The search is tempered, so with 16 copies or more it did not
call for a network in the first place. The one sign of learning by heart is the smaller spread with 64 copies, where a site has 6,250 patients for
over 3,000 weights. So a trainer's rows are divided by the design effect before they are set against the weights, and such a site takes no turn.

## What the libraries let through

| Input | What happened | Now |
|---|---|---|
| PostgreSQL `money`, and any type that the driver does not know | Cents; raw bytes | The server casts each column by its base type |
| A column named `q` | `q::text` meant the column, not the row, so the checksum missed updates | `ROW(q.*)` |
| Rows that SAS has deleted | Read as patients. We expected pyreadstat 1.3.5 to be enough; on our own small file it read all 1,000 rows, and 1.3.6 to 1.3.9 read the 900 | The floor is 1.3.6, and is also checked when a file is read |
| A transport file in batches | Each offset was reached by reading up to it | Each batch is handed over as a file of its own. A version 8 batch must be told its length, or pyreadstat 1.3.9 reads the padding as rows of 3.7e-40 |
| A two-column file with semicolons, and commas in its dates | The separators tied, and the first row of data became the header | The one that fits more rows wins |

The tests of tables and studies were also run at the floors: pyarrow 18.0, pyreadstat 1.3.6, the PostgreSQL driver 1.3.0 and NumPy 2.0.

A table, a file of profiles and a study were rewritten in 176 ways, as people save them. That found NULs that pad text, and led to
the rule for units. Two forms are left as they are. `male.` and full-width letters make a level of their own, as any misspelling does.
A spreadsheet's serial dates are plain numbers: they adjust as well as dates do, and a comparison with a date is refused.

## Letter case

The question's text seeds the random features, so `ON_DRUG` and `on_drug` gave two estimates. Hashing a folded form would have
mended that, but not the digest, which covers the request. So `parse_study` folds each condition, token by token. Spacing is kept,
since a negative control's text is its name in a result.
