# One score for every timed outcome

## The problem

A secondary outcome's risks came from weights alone, with one patch for hospitals that stop short. They were [nine standard errors off](secondary-outcomes-still-open.md) where those hospitals differed.
To see what the main outcome's estimator would give, I drew both outcomes from one law. The main outcome was wrong too, in five ways of its own.

## The options

| Option | Verdict |
|---|---|
| A multiple of the hazard for each of five lengths of follow-up | Not built. Frail patients leave a risky hospital sooner, so its hazard is no multiple of the others'. By hand, that leaves a standard error of bias at 24,000 rows. It does nothing for late entrants |
| Fill each interval's sums with the events that a model expects | Not built. It keeps an outcome cheap, but is a third estimator with its own variance |
| The main outcome's score for every outcome, always | Not built. Where weights suffice, it would cost time and gain little |
| **That score, where the Census shows that weights cannot do** | Chosen. The patch is deleted |

Each site fits a Poisson model of each outcome on the covariates. A small site learns next to nothing, which is mostly enough: each patient's events less those expected carry the model's error through the unseen time,
and that correction adds up over sites.

## What each change gained

These are the control risk's bias in thousandths, and its coverage, over 48 draws. In "short", three sites of 8,000 have 4, 0.4 and 1 times a hazard, and stop at 0.15, 0.6 and 1 of the horizon.
The rare outcomes have a tenth of that hazard, in 12,000 rows. In "stops", 98% of the treated stop, and the figure is their risk. The first two columns are the main outcome; the secondary one. The rest are the main one's.

| World | Before | One score; a limit that ignores the outcome; a chain of links | Links at fine edges, fitted at once | A tilt in Score | In the end, on new draws |
|---|--:|--:|--:|--:|--:|
| Short | -8, 98%; -81, 0% | -8, 88%; -7, 92% | 2, 98% | 2, 90% | 3, 98% |
| Short, rising hazard | -37, 40%; -105, 0% | -18, 67%; -21, 65% | -7, 85% | -4, 79% | 0, 96% |
| Short, falling | 9, 81%; -45, 0% | 2, 96%; 3, 92% | 4, 90% | 4, 92% | 1, 96% |
| Short, rare | -6, 79%; -13, 31% | -3, 90%; -4, 88% | -1, 85% | -2, 92% | 0, 96% |
| Short, rare and falling | 5, 79%; -6, 85% | | 19, 42% | 0, 98% | -1, 98% |
| Rare, with nine in ten lost at random | -4, 77%; 1, 98% | -1, 98%; 0, 94% | | | -1, 92% |
| Stops | -6, 96%; -20, 90% | -2, 98%; -3, 100% | | | -1, 98% |
| Stops, rising | -19, 90%; -46, 75% | -4, 98%; -9, 98% | | -6, 92% | 11, 85% |

The last column adds a course for each arm, and takes a censored patient's risk from where the censoring falls in its interval. In the last row, the secondary outcome then had -3 and 98%.

## Wrong guesses

- **A plain chain of links.** Each interval's events over those expected from its past is unbiased, but the Census's noise builds up along it. At 30 small sites one draw in 48 was 0.19 off. The fit now has a prior on both the hazard and the case mix.
- **That the Census could give a rare outcome's course.** Its noise is 8 events in each interval, and there were 2. A falling hazard came out 70% too high. Score now measures one tilt of the course with far less noise.
- **A free course for each arm.** Its noise lay in shapes that the tilt does not measure, and coverage fell to 70 to 90%. An arm is now drawn firmly towards the course of both. The tilt's variance is still multiplied by 1.5 for the other shapes, which was set on these worlds.
- **Weighting the correction's fit by the weights for treatment.** One heavy patient then moved other patients' terms by up to 30 times the noise.
- **That a tiny site needs no model.** At 100 sites of 40 patients, where the sick are nearly all lost, a secondary outcome's risks stayed 0.019 and 0.024 low. Their intervals were now narrower, so they covered 71 and 67% of 24 draws.
  A site's prior is now half of the main outcome's log hazard. They are then 0.013 and 0.017 low, and cover 96 and 88%. An unrelated outcome's are 0.002 and 0.007 high, and cover 88 and 96%.
  So about a standard error of bias is left there. A slope that the network shares should remove it, and was not built.
- **An unlimited tilt.** Where nobody in an arm is seen past half of the horizon, the estimate spread by 0.11. It is 0.06 with a limit, and was 0.03 when both arms shared a course. Its interval is a bound in each case.

## What it costs

- **Time.** With 80 secondary outcomes and heavy loss, a whole study took 24 processor seconds for 5 at one site of 200,000 rows, and 39 for 17 at 40 sites of 2,000. With light loss it took 7% longer.
- **Width, where much is extrapolated.** In "short", the difference's standard error went from 0.0096 to 0.0155, since the arms no longer share a course. With nine in ten lost at random it rose by a tenth, and by a quarter for the rare outcome, whose late events now count.
  Over 600 random studies, the median width of the headline's figures is within 2% of what it was, and a secondary outcome's is up to 8% less.
- **Bytes and privacy.** A modelled outcome has 22 more sums and 12 fewer. The budget counts them.
