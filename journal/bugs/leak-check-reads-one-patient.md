# The checks for a leaked outcome and for other units turned on one patient

**Found by** the project's developers, and recorded with no test. The leak check's noise shrank with the site, and it tried only the cut at one quantile of the events, which one patient can move past many others. The check on units had no noise.

**The fix.** The leak check takes the least gap, in patients, over every level, value and cut, and refuses if [one die](empty-arm-reads-one-patient.md) spans it. A copy of a continuous outcome is judged without a die's worth of outliers at any size.
Units are judged on the column with up to three values dropped, or two added, at each end, by a die for each. A patient who moves from one end to the other counts twice.

**The cost,** as the share of 300 sites that refuse, with 20% events, before and after:

| Covariate | 100 rows | 150 | 200 | 300 | 2,000 |
|---|---|---|---|---|---|
| The outcome itself | 27, 21 | 98, 92 | 100, 100 | 100, 100 | 100, 100 |
| A number that parts the classes | 13, 23 | 72, 86 | 70, 100 | 66, 100 | 100, 100 |
| Sound: a flag on 60% of events, right 80% of the time | 0, 0 | 2, 5 | 3, 11 | 0, 4 | 0, 0 |
| Sound: the same, right 90% of the time | 0, 0 | 8, 10 | 20, 32 | 18, 37 | 0, 0 |
| Sound: a number with an AUC of 0.92 | 0, 0 | 0, 1 | 0, 0 | 0, 0 | 0, 0 |
| Sound: one of 0.98 | 2, 4 | 14, 34 | 12, 26 | 5, 7 | 0, 0 |

`benchmarks.accuracy.refusals` refuses none of 4,155 sites, as before. Asking a cut for 85% of the events refused 46% of the last row's sites of 200, so it asks for 92%.

**Later,** [the checks for other codes and for a reversed flag](code-checks-read-one-patient.md) got a die too.

**Tests:** `tests/disclosure/test_close_calls.py`.
