# Hazard ratios and curves that follow the events

## The problem

Sites sent events and exposure in intervals at fixed shares of the horizon, and the combiner took the hazard as constant in each. Testers showed two ways in which that fails:
[an arm stops during an interval](bugs/hazard-ratio-with-early-events.md), or [everyone has the event in one](bugs/hazard-ratio-where-everyone-has-the-event.md).
To find the rest of the kind I wrote `benchmarks.accuracy.every_figure`, which draws studies at random and works out the truth of every figure.

## The options

| Option | Verdict |
|---|---|
| More intervals for everyone | Not built. Each adds noise, an outcome may take only 500 bytes, and any fixed grid has a burst of events that it misses |
| A Cox score at each site, from its exact times | Not built. It needs no grid, but a site with one arm adds nothing, and secondary outcomes' risks stay wrong |
| Count a censored patient's exposure on the site's own hazard | Not built. One patient's event would then move the exposure of thousands, which no noise hides |
| The same on a hazard from the Census | Not built. The bias would then depend on a noisy plan, and 40 events show no shape through it |
| **Weight each event for the censoring within its interval** | Chosen. It is the Kaplan-Meier estimator as one sum, so it holds for any shape, with no plan |
| **Let the Census choose each measure's cuts** | Chosen too, since no weight helps where everyone leaves in one interval. A poor choice now costs width, and not bias |

The two were measured only together. These are 376 survival studies of 2,000 to 20,000 rows, of which about 70 have an outcome that nearly everyone has within days. Each cell is 0.5.0; now.

| Figure | Covers, where nearly all have the event | Covers, in all | Median width, over 0.5.0's |
|---|--:|--:|--:|
| The headline's hazard ratio | 73; 96% | 93; 97% | 1.01 |
| Its rate ratio | 71; 96% | 92; 97% | 1.02 |
| A subgroup's hazard ratio | 71; 97% | 92; 97% | 0.99 |
| Its rate ratio | 64; 99% | 91; 97% | 1.02 |
| A secondary outcome's hazard ratio | 92% of the 70% given; 99% of all | 95; 96% | 0.99 |
| A point of the treated curve | 80; 98% | 94; 96% | 1.06 |

## The curve

A curve must end at the doubly robust risk. Scaling it had been tried, and carried late noise to early points. The gap is now shared out as the variance of the last risk accrues, so it goes to late points where few patients are left, and to none where no events come.
A point's variance is that of what the last risk does not explain, plus its share of the doubly robust one's.

At first all of the gap followed the events, and the points' intervals were a median 5 to 6% wider than 0.5.0's, as in the table. Much of the last risk's noise arises late, and that had carried it forward.
That part now goes where it arose. Over the 306 studies in which 0.5.0's points covered, the median width is then 1.00 of theirs, and they cover 96%. No other kind of figure is over 1.02.

These are the errors of a curve that is level from its third point, in patients, over 80 arms with 195 events.

| | Bias at that point | Spread | Mean last step |
|---|--:|--:|--:|
| 0.5.0 | -8.7 | 4.2 | 1.85 |
| The gap shared out | -9.2 | 4.2 | 1.10 |
| And negative counts cancel their neighbours, here and in the Census | -5.5 | 5.5 | 0.87 |
| **And the expected shape's errors are correlated** | -4.3 | 5.3 | 0.65 |

## New draws

A first 1,500 new studies found [two](bugs/certain-outcome-freed-the-weights.md) [faults](bugs/loss-fitted-on-nobody.md) in the weights. After those were mended I drew 1,000 more (`--first-seed 20000`). In 33 a site was refused, so they have no truth.
In the rest every kind of figure covers from 94.3 to 98.4%. Two studies have a subgroup's treated risk 5.3 and 5.4 standard errors off, each near 0 or 1. So the benchmark still exits with 1.

## Wrong guesses

- **Cuts that follow censoring too.** Where two sites stopped short, the cuts gathered there, and a secondary outcome's intervals were 12% wider. The weights deal with censoring, so cuts now move only for events that a constant hazard would not give.
- **The Census's course of the hazard in all 20 intervals.** The narrow ones' noise passed for early events. Where a site saw only a quarter of a rising hazard, a risk was 0.008 low over four draws, and 0.006 with the old 12. The finer counts now only shape those.
- **One time scale for every subgroup.** A subgroup whose events alone came early then had a standard error of 0.125, where 0.046 is possible. It now takes a scale from its own cuts.
- **Shrinking the noise as a binomial's variance shrinks.** That was in 0.5.0. Once nearly certain outcomes got estimates at all, their risks covered 80%, and 97% without it.

## Changed tests

`told` in `test_noise.py` estimated a variance from 300 draws, which is good to 8%. A new part in the layout moved it to 1.38, for a limit of 1.35. It now works that variance out exactly, and gives 1.22.

`test_a_curve_does_not_jump_to_its_last_point` had 8 draws, whose mean came to 1.2 patients for a limit of 1. I took that for chance and gave it 40, with the same limit, and it still failed.
On its rows the mean was 0.9 over 200 draws, and 2.2 in 0.5.0. The Census's own noise made the plan expect 2.4 events in each empty interval. That is now 1.4, and the mean step is 0.63 over 80 draws.
Trusting the plan more, or correcting it twice, did not help: those gave 0.9 to 1.0.

## What it costs

A site cuts follow-up into 20 intervals, where it had 12, and outcomes share their sums only if they have the same cuts. The Census has 20 more counts for each timed outcome and subgroup.

If over two thirds of an arm are censored within one interval, the weights stop growing, and the rest again takes the hazard as constant. Times are resolved to a thousandth of the horizon.
