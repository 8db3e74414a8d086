# A grace period, from sums

How is "start by day 2" compared with "do not", in everyone, with the learner and the sums that two-arm studies have?

## The design

The compiler adds a history and the latest measurements for each day on which an entry could have started. `designs/grace/rows.py` then shows the same table in three ways.

| Round | Rows |
|---|---|
| The sparse and dense fits | One for each day of choice. The treatment is "starts on this day" |
| Census, and further outcomes' fits | The entries |
| Score | The entries, and a second row under "start" for each who ended before the last day with no start |

- **A clone has one weight, that of the period's end.** Clones that depart get none. That has the same expectation as weights that change daily, and needs no new sums.
- **The sparse stage reads one row of each patient,** so that her days do not add up. It is of a random day, which moves only each day's intercept.
- **One window, from day 0 to the eve of the choice.** Separate windows for day 0 and for later days did no better, and need one more.
- **No Fourier features are balanced.** A patient's corrections multiply. With them, controls' weights had a correlation of 0.73 with the true model's, and without them 0.96. With no balancing at all, the hazard ratio was biased by a further half of a standard error.
- **The limit of three usual patients in a fit is lifted for the treatment's model.** The number of a patient's rows is decided by her labels, so lowering the weight of those with many would bias it.

## Events on the day of a start

Dates do not give a day's order. If events come first, the patients who had one never faced that day's choice. If starts come first, they did, and those with no start must be weighted up. In the simulated hospitals, 1.8% end on each early day, so this matters. In one draw where starts could follow an event on its day, and were likelier then, taking events to come first moved the effect by 3 standard errors.

The Census counts the events on the day of a start, times their odds against that start, over the events with no start. That ratio is 0 if events come first, and the drug's first-day ratio if starts do.

| Rule, when starts come first and the drug acts at once | Bias beyond the pooled analysis, in its standard errors |
|---|--:|
| Suppose no effect on the first day | 0.75 |
| Suppose the later effect | 0.6, and the estimate's own error feeds back into it |
| Take starts to come first, if the ratio is within an error of the later effect. This is the rule | 0.45 |

Each is from 40 to 100 draws. About 0.25 of each is there in any order: the lasso leaves out weak codes that the pooled analysis is given.

## The variance

Weights taken as known should overstate it. But they are heavy for the sickest patients, and even the pooled analysis with the true model had a deviation of 1.09 of its standard errors, in 400 draws. Ours differs from it by a further 0.4. So variances are multiplied by 1.2.
Counting more of the balancing as evidence of bias was tried, and changed nothing, since the noise on that evidence hides it.

## Open

- A drug that is started because of the outcome, on its day, looks harmful. A check warns, and nothing corrects it.
- Hazard ratios covered in 85% to 98% of draws, by world, and under 93% in five of eight: [the figures](../docs/accuracy.md#other-designs). No outcome's model corrects them.
- Models of censoring and of missing values are fitted without the clones' weights.
- The dense fits' noise is not raised for a patient's days. With 6 days, one patient moved an entry about twice as far as in a study with a landmark. Those sums are seen only in totals.
- A site stores up to 32 histories for an entry. No large site was timed.
