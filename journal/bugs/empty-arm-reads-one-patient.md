# Whether an interval was widened for an empty arm turned on one patient

**Found by** the project's developers, while listing [the decisions that leave a site](decisions-turn-on-one-patient.md). Of 61 marked patients, none treated widened the interval and one never did, in 8 draws.
A derived covariate lets an analyst choose that one. The same held for a number's end, for outcomes that are never seen, and for which covariate is named.

**The fix.** Each rule is now a gap: the patients who would have to differ for it to hold. It holds if a keyed die (0 to 5) spans the gap, so one patient changes the chance by a sixth.
A cliff of 16 patients, which used to suffice, is found half of the time, and one of 34 always. The window past a stretch counts its last bin in part, and a die decides a close call between covariates.

**What failed.** No rule can keep every old finding, hide a patient and leave sound data alone, because a smooth tail lies about six patients from a small rule.
The table has the share of patients bounded at a sound site of 300 rows, whose logit of treatment has a slope of 1 or of 1.7 on one covariate, and the share found of a rule that bars 5% of 700. Each is of 100 to 200 simulated sites.

| Rule | Slope 1 | Slope 1.7 | Found |
|---|--:|--:|--:|
| No noise | 0 | 0 | 66% |
| The usual two dice, keeping every old finding | 7.3% | 20% | not run |
| Two dice, centred | 1.0% | 9.1% | 64% |
| The same, with the tail's trend extrapolated | 1.4% | 4.5% | 76% |
| One die, and a cliff of 18 | 0.3% | 3.8% | 80% |

One die has a harder edge than two: an open arm rules out an empty one with certainty, one time in six.
Taking the longest stretch within the allowance ran 30 rows past a cliff, and widened a subgroup that has overlap. A stretch now ends within a die of its rarest point.
Forgiving five survivors closed intervals in which nearly everyone had died, so events there now count against closing.

The last row of that table was the first fix, and caused a regression: with four log-normal confounders at three sites of 400, the mean width rose from 2.75 times the oracle's to 5.0, and a survival test failed.
Smooth tails have a few exceptions beside a cliff of about 20, so the gap now closes by one for every six patients past 16. That gives 3.25. A gap of 2 at 16, and not 3, gave 4.85.

**Measured** on the worlds of `test_small_worlds.py`. Under barring rules the headline covered in 154 of 168. Without noise it covered in 157, and in 153 on a slightly earlier build. The 112 smooth worlds all covered, before and after.
`benchmarks.accuracy coverage --held-out --scale 0.08 --draws 2` changes 4 of 26 worlds. Three are 1.1 to 1.2 times as wide, and `poor-overlap` goes from 2.4 times the oracle's width to 3.9.

**The cost** is width at small sites with poor overlap. These are mean ratios to the width before, for the first fix and the final one.

| Logit's spread | 20 sites of 150 | 6 of 300 | 1 of 700 | 5 of 1,000 |
|---|--:|--:|--:|--:|
| 1.1 | 1.17, 1.02 | 1.05, 1.00 | 1.00, 1.00 | 1.04, 1.00 |
| 1.8 | 1.99, 1.12 | 1.78, 1.10 | 1.22, 1.00 | 1.49, 1.11 |

Where all of 4,000 patients have the event long before the horizon, the width is 0.021, and was 0.012. The warning says that an arm has nobody where it may have five.

**Tests:** `tests/disclosure/test_close_calls.py`.
