# The fixed fence cut rare long stays out of the estimate

**Found by** a model tester of the estimates, with `fence_cuts_long_stays`.

**How it showed.** A drug prevented rare long stays, which took 0.40 days off the mean. With the stay and the age both derived from the day of admission, the estimate was -0.07 to -0.16,
5 to 14 standard errors out, with no warning. So it was for `LEAST(cost, 500000)`. 0.3.0 has that for formulas. [A later fix](noise-scale-reads-one-patient.md) extended it to a stored cost under `cost > 0 OR years >= 65`.

**Cause.** In a study that could aim its outcome at a patient, the fence's reach was about three times the fifteenth largest distance from the median. That says nothing of a kind of outcome which seven patients a site have.

**Fix.** The reach is also at least the range that the formula's plain columns make likely. Those columns cannot be aimed, so the noise still shows no chosen patient. They are the cohort's, unless
the cohort could be aimed or too few in it differ. All three forms of the script now cover on two seeds, and are within one standard error.

Coverage and half-widths over 12 draws, at eight sites of 2,500:

| Outcome | Before | After |
|---|--:|--:|
| Rare long stays, through `LEAST` | 2, 0.15 | 12, 0.46 |
| Rare large costs, over a divisor | 0, 5.8 | 12, 103 |
| Normal, through `GREATEST` | 11, 0.50 | 11, 0.50 |
| Log-normal, through `GREATEST` | 12, 290 | 12, 313 |
| The same, in a cheap third of the table | 12, 311 | 12, 328 |
| One of two columns, by a flag | 12, 0.54 | 12, 0.65 |
| Cost for each day, where both have the tail and the quotient has none | 10, 4.8 | 12, 91 |

**What failed.** Using the bound for any patient, with no cut. `LEAST(stay, 5000)` could be 5,000 for a blank stay, and a divisor could be at its least, so the first and last rows were about 100 times as wide as before.
Taking the whole table's columns made the cheap third 5.5 times as wide.

**Tests.** The last two in `tests/disclosure/test_chosen_patient.py`. The second is a guard, and passed before.

**Cost.** The last row. At twelve sites of 200, the log-normal is 1.5 times as wide, and the choice of two columns 2.9.

A value that is far out only because its divisor is near zero was [mended later](fence-cuts-small-divisors.md).
