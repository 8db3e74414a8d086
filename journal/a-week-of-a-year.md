# A hospital that sees a week of the year

## The problem

One hospital of 5,000 followed its patients for 7 days of 365, beside two of 2,000 that followed theirs throughout. It made the interval narrower and the estimate worse, and a third of intervals covered.
The outside case is `short_site_narrows_interval`. `benchmarks/accuracy/short_follow_up.py` has fifteen such worlds.

A site weights each patient's events less those expected, so that they stand for the time that it did not see. That weight was at most about 3, where 45 was needed.
The rest of the site's risk rested on its model, and no variance counted that model's error.

**The first guess was wrong.** I blamed the site's own intercept, which 25 events cannot fix. But it was within 0.07 of the network's in every draw that I printed. The error was in the plan's course of the hazard.
A site's level is its early rate over the course's early share, and the Census put that share between 0.010 and 0.028, for a true 0.020, separately in each arm.

## The options

| Option | Verdict |
|---|---|
| Set the site aside | Not built. Its patients count against the coverage rule, so a sound study can fail, and the hazard ratio loses their events |
| Lift the limit on the weight | It covered 88% of 16 draws in an earlier trial. The limit that hides a patient still binds, and each arm's level rests on a dozen events |
| **Report the share that is not carried, and let the others stand in** | Chosen |

A site sends four more sums in each arm: the patients who rest on its model alone, their risk, its slope on the course, and the risk that was seen. The combiner takes the other patients' risks.
The excess in log hazard of the uncarried has a normal prior: a deviation of 1 in both arms together, and of 0.14 between them. Their own model measures it, with the course's error and their events'.
So they keep most of their own level, and take most of the others' hazard ratio.

| The 7-day world, 32 to 48 draws | The effect's error | Its stated error | Covers |
|---|--:|--:|--:|
| Without the short site | 0.014 | 0.015 | 97% |
| 0.6.0 | 0.037 | 0.011 | 38% |
| The others stand in | 0.030 | 0.031 | 94% |
| And a weight that is far too small fades to nothing | 0.027 | 0.028 | 94% |
| And a third of the noise on the new sum of risks, which is now counted | 0.021 | 0.028 | 100% |

A prior variance of 0.5 for the level left a site with three times the hazard 0.04 too low, with 88% coverage of an arm's risk. So it is 1.

## Late events that never come

Testing the curves showed another fault. Three large sites stopped at day 150, one of 300 went on, and events ended soon after. The arms' risks were up to 0.17 too high, and none of their intervals covered.
The tilt of the course was clipped at two deviations. So an interval that the short sites partly saw counted as just as late as those that they never saw, and its many events passed for evidence about them.

| Change | Gain |
|---|---|
| The tilt is scaled to that limit, and not clipped | With a hazard that dies away, the bias went from 0.063 to 0.015, and coverage from 5% to 98% |
| An interval counts as seen by at least a quarter of those who saw the one before | With a hazard that stops at day 165, coverage went from 0% to 94%. Smoothing every interval so made ordinary studies 2% wider |
| No step is taken in an arm in which nobody reaches the horizon | There the first change had tripled the spread of the estimate, to 0.09. It is 0.035 again |

## Curves (W75)

The outside case is `late_points_drag_curve_down`. A running minimum, taken backwards, gave early points the lower end of the last one, which may be a bound of 0. They were 18 times too wide.
Estimates and ends now get an isotonic fit, weighted by precision. An earlier point gives way to the last only if it is about as precise, or within its own error of it. Otherwise the last point is raised, and is then above the arm's risk.
A point's share of the move to the doubly robust risk is also limited to three times its share of the variance. The first three points' stated errors fell from 0.02 to 0.05, to 0.003 or 0.004, and they cover 92 to 95%.

Where risky sites stop short, the gap to the doubly robust risk was shared out as patients were censored. But weights make up for the first of them, so middle points were 0.017 too high, as in 0.6.0. With the square of that share they are 0.007 to 0.011 too high.

**Tests.** `tests/scoring/test_short_follow_up.py`.
