# Stopping two studies from revealing the patients between them

[Noise](noise.md) and [the privacy budget](privacy-budget.md) supersede all of this. Its scripts run at release 0.2.0.

## The problem

A minimum cell size guards one release. Two releases over 5,000 and 4,999 patients pass it, and their difference
is one patient's covariates, treatment and outcome. The site must compare each new group with all that it has
released: by any analyst, from any extract, for years, at 8M rows in 1 GiB. And it must not refuse ordinary work.

Figures come from `python -m benchmarks.differencing` and `journal/paths/differencing_rules.py`, on one core of a
busy shared machine.

## How to remember a set

| Option | Cost a set | Verdict |
|---|---|---|
| The condition's text, evaluated again | A pass over the table for each past study | Not built: linear in the past, and useless once the old extract is deleted |
| A bitmap of rows | 1 MB, 0.33 ms a comparison at 8M rows | Exact, but 1.8M sets (50,000 studies) are 1.8 TB, and positions shift at every refresh |
| The count alone | 8 bytes | Misses swapping one patient for another, and refuses unrelated sets of like size. Kept only as the index |
| MinHash, 64 keys | 512 bytes | Measures a ratio. It noticed one more patient in a million 0 times in 100 |
| **Sums of random weights in 512 buckets** | 512 bytes | Chosen |

A patient's key picks the bucket, so sets d patients apart differ in at most d buckets at any size, and a patient
with many admissions counts once. It errs only towards refusing: 11 patients share a bucket one time in ten.

| Case | Sketching | Comparing and recording | History |
|---|---|---|---|
| 8M rows, 5 subgroups, 500 past studies | 0.39 s | 0.03 s | 13 MB |
| 8M rows, 50,000 past studies with no set repeated | the same | 0.29 s | 1.1 GB |
| 20,000 rows, the same past (many sets of like size) | 0.07 s | 1.3 s | 1.1 GB |

The first version gathered each set's rows and took 2.2 s. Totalling rows by the combination of sets that they
are in, five sets a pass, gave 0.39 s. A study with the same conditions on the same extract skips all of it.

## Pairs are not enough

Ages under 50, 50 to 79 and over 80 are far from each other, and subtracted from the whole they leave the
80-year-olds. My first plan was to search all triples, which is quadratic and still misses four bands. But
sketches are linear. Regress the new sketch on recent ones, round the coefficients, and count the buckets in the
exact remainder. That finds combinations of any length, and a refusal always has a real combination behind it.
It needs more buckets than sets, so it covers the 192 latest arms, where pairs cover all time.

## Outcomes need another rule

The obvious rule treats an arm's events as one more set. On the International Stroke Trial (Sandercock and others,
doi:10.7488/ds/104), one site a country, with seven analyses run in turn, these of the 32 sites declined:

| Study | One rule for all sets | Chosen |
|---|---|---|
| Heparin, recurrent stroke | 0 | 0 |
| Heparin, haemorrhagic stroke | 22 | 0 |
| Heparin, death | 16 | 0 |
| Heparin, other bleeding | 27 | 0 |
| Aspirin, recurrent stroke | 23 | 0 |
| Heparin, dependency, in a cohort that drops unknown outcomes | 24 | 23 |
| Aspirin, the same | 22 | 24 |

Two rare events at a small site always differ in few patients, so that rule selects sites by their outcomes. And
it buys nothing: each small event set was already derivable alone. What subtraction adds is the removal of a crowd
that hid someone. So the chosen rule asks whether one outcome is a *variant* of another, over the very same group:
few differences, and shared events (as many as the differences if they read a common column, 11 if not). In a first study there is
nothing to compare with, so outcomes cannot decide who takes part, unless the study's own negative control is a
variant of its outcome.

## The loss that remains

The last two studies drop the 150 patients with an unknown outcome, which at most sites is 1 to 10 in an arm. That
is a true differencing pair: the balance sums would give those patients' covariates. I considered two ways to keep
the sites, and built neither.

- **Drop random others too, until the difference is 11.** Each variant needs fresh random patients while the target
  is dropped every time, so averaging variants recovers the target. The estimate would also depend on history.
- **Answer for the earlier cohort.** That reports one population under another's name.

The remedy is to say what is meant: map the unknown codes to blank. The rows then stay in every covariate sum and
are weighted for. Run that way, all seven studies keep all 32 sites.

On a week of synthetic studies (Meridian's 200, over eight cohorts with ten subgroups each), the three smallest
sites, of 20,000 to 30,000 rows, declined nothing and withheld nothing. At a tenth of those sizes they still
declined nothing, but withheld 3%, 10% and 19% of subgroups as too near an earlier group.

## Counts leak too

The table's registered size minus a cohort's size counts those left out, so `NOT (age = 93 AND hiv = 1)` would be a
question about one person. Treating the whole table as a released set would refuse `age >= 18` wherever there
are three children. So the registered size is rounded down to the cell size, as is the count of rows outside a
cohort. A cohort near the *complement* of an earlier one is still declined, since rounding can be probed at its edges.

## Three leaks that a later test found

**Padding with blanks.** Groups were sketched over all kept rows, but an outcome is summed only where it is
recorded. `i < 200` and `i <= 200 OR lost = 1` are 51 patients apart, and their event totals one patient apart. Now
each group's recorded part is compared too, on a shelf for each column that the outcome reads.

| Option | Verdict |
|---|---|
| On the shelf of plain groups | Three blanks put a cohort three patients from itself, so a first study declines |
| By each column's own blanks | `death_day IS NOT NULL` would make the events a group, and taking part depend on them |
| **By the outcome's blanks, labelled with the group** | Chosen. The label lets `a` and `a OR b`, whose blanks differ a little, share a cohort |

**A variant over another group.** `y` on two halves, less `y AND i <> 200` on the whole, gave one patient. Comparing
outcomes over the whole table would catch that, but not once `AND block = 7` is added, and it would refuse an
unchanged outcome after a refresh that adds three events. So the search for combinations now runs on events too.
A combination of one outcome alone does not count, or a rare outcome could never be asked in a second cohort.
Two outcomes are one if they have the same wording, or split the whole table alike.
Subgroups' events are not sketched, so that route stays open.

**Unknown treatments.** Their count is exact, so a cohort with one more such patient showed. Comparing the dropped
sets would refuse 13 against 15 in unrelated cohorts. The cohorts before the drop are compared instead.

On the trial's seven studies, the sites declined are the same as in the table above, and no subgroup is lost. The
times and sizes above are from before these shelves, which hold each group again for each outcome column.

## Padding with patients who had no event

`n < 900` and `n <= 900 OR (n > 3000 AND died = 0)` are hundreds of patients apart, and their deaths differ by patient 900's.
The censored pad a survival study in the same way, and need no outcome column to pick them.

| Option | Verdict |
|---|---|
| Refuse when the events differ by 1 to 10 | Refused exactly if patient 900 died, so the refusal is the leak |
| Refuse at 0 to 10 | A rare outcome could never be asked in a second cohort |
| Forbid outcome columns in groups | `days > 0` and the stroke trial's known outcomes are ordinary cohorts |
| Compare the rows that are in whatever the outcome | `AND died IN (0, 1)` empties that set |
| **Compare frames: the group if everyone had the same outcome** | Chosen. It does not depend on who had the event |

The losers were reasoned through, not built. A frame is the group on a table whose outcome columns all hold one donor row's
values, with a donor for each pattern of answers to the group's tests. So the parser, three-valued logic and landmarks needed
no second version. Frames go on the shelves of recorded parts, so an old history protects against them. Comparing a group's
frames with each other also closed a leak that was not on the list: `n < 900 OR (n = 900 AND died = 1)` was answered if and only
if that patient lived.

Survival groups are also compared without their censored. That can withhold a subgroup with under 11 uncensored patients in an
arm, which depends a little on events. It cannot decline a site's first study.

Framing every column would stop padding by any of them, but would hold each clause of each condition to the rule, and
`age >= 18` is three patients from many tables. So a column that implies the outcome, unknown to the site, still pads. And nothing in
a column's values tells `died = 1 AND n = 900` from `stroke = 1 AND fatal = 1`. Only the policy's roles can.

## A modifier's levels are subgroups

The Score round sums over each level, and a subgroup one patient away gave that patient's cost to within 5%. Levels now join the
check. The commonest is left out: with a rare third level, recording both large ones would make each a known set, and
their difference from the whole is the rare one.

| After both changes | Before | After |
|---|---|---|
| Meridian's 200 studies at its three smallest sites: declined, subgroups withheld | | 0, 0 |
| The same at a tenth of the size | 0, 670 | 0, 670 |
| The trial's five studies of all patients, with five modifiers: declined, modifiers withheld of 800 | 0, 0 | 0, 6 |
| CPU-s to sketch 8M rows and five subgroups, on a shared core | 0.67 | 0.72 |
| With two flags as modifiers | 0.65 | 0.81 |
| Survival | 0.93 | 1.38 |
| Survival among `days > 0`, which has two frames | 1.05 | 2.52 |

With the core to itself, the first timing was 0.24 s before and 0.27 s with frames and censoring added.

## Wrong guesses

- That exact repeats could be skipped by comparing conditions' text. The same rows are asked for in many words, and
  the same words mean other rows after a refresh. The sketch decides both.
- That the rows with a recorded outcome should be one more group. A study with three missing outcomes would then
  block every later study of a complete outcome in that cohort. A blank is a third value of the outcome instead.
- That this was then enough. It covers one cohort, and left padding between two cohorts open.
- That blanks could then count as shared events. Patients lost to follow-up are blank for every outcome, so any two
  rare outcomes looked like variants. The trial has no such blanks, and did not show it; a test now does.
