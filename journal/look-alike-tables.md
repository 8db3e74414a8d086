# Faulty tables that look like sound ones

Several known faults are pairs: a miscoding that passes, and a sound table with the same values. A rule that reads only values must treat both alike.
For each, I looked for other evidence. Where there is none, the expected failure stays.

| Fault | Its twin | Other evidence | Result |
|---|---|---|---|
| W50, a common exclusion of zeros | A women's hospital | The column's name | [Asked, unless it is named for sex](bugs/common-exclusion-of-zeros.md) |
| R20, a far higher hazard | Weeks for days | The share who are censored | [Passes](bugs/high-hazard-taken-for-other-units.md) |
| W52, 4% blank for never | 4% missing, which `test_blank_events.py` requires to pass | The arms' shares | [Partly fixed](bugs/few-blanks-in-one-arm.md) |
| W28, a wrong word in a list | A word that three patients have, which `test_registration.py` requires to pass | None, since a registration hides three patients on purpose. SQL on pooled rows selects the same patients | Open |
| W29, an outcome in half the units | A hospital with twice the prices | None, in pooled rows either | Open |
| W51, an identifier beside unknown names for sex and age | A postcode that fixes a rural flag, and nearly fixes a distance | None but names. Not tried | Open |
| R2: no censoring, a tariff, many blanks, a stand-in column | A filler of ones, a code, a left join, an unrecorded part of an outcome | None found | Still asked |
| R20: a natural limit, wards from 1 | [A reversed event](bugs/natural-limit-taken-for-a-reversed-event.md), shifted codes | None found | Still asked |

## A few blanks

The first rule asked if reading every blank as no, or as yes, moved the site's crude effect by its standard error, and by four standard deviations of chance.
The second counts only the gap between the arms' shares of blanks, read as no. These are sites asked in 1,000 draws of the counts, with risks of 0.3 and 0.2.

| Patients | Blank in each arm | Any move | The gap |
|--:|---|--:|--:|
| 20,000 | 5%, 5% | 26 | 0 |
| 200,000 | 2%, 2% | 882 | 0 |
| 4,000 | 3%, 6% | 643 | 0 |
| 20,000 | 3%, 6% | 1,000 | 952 |
| 1,000 | 0, 10% | 894 | 47 |
| 4,000 | 0, 10% | 1,000 | 1,000 |

The first questions every large hospital with a few values missing at random, so I chose the second. [The first is kept](paths/blanks_by_any_move.txt).
It still costs a line at a large hospital where one arm truly has more missing values, and it misses most at a small one.

## Shared patients and small copies

W27 and W49 rest on the fingerprint: 32 sums of signs, each with noise of 5 patients. I drew those sums as normal, and applied the likelihood ratio test that knows the true overlap.
No test of them has more power. Its false alarms were set at 1 in 1,000, for a single pair of sites.

| Patients at each | Shared | Found now | By the best test |
|--:|--:|--:|--:|
| 300 | All | 0% | 7% |
| 1,000 | All | 9% | 64% |
| 3,000 | All | 95% | 100% |
| 8,000 | 20% | Not sought | 2% |
| 8,000 | 50% | Not sought | 35% |
| 8,000 | 80% | Not sought | 99% |

So no change to the combiner finds the two tests' cases, which are 300 copied and half of 8,000. That takes more sums or less noise, which tell more of each patient, and was not tried.
Copies of about 1,000 and overlaps of 80% could be found, at the price of more false alarms than now, each of which widens a sound interval. That was left too.

## Copies that are found

P11 is mostly noise. With none, two or three copies of a table raise the standard error by 2% to 4%. With the default noise, the ratio ran from 0.93 to 1.11 in 48 studies, and averaged 1.02.
A study with no copies varies from 0.95 to 1.06 of its own mean between draws. Leaving copies out of the models would remove only the first part, so it was not tried.
