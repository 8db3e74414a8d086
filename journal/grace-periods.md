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
| Take starts to come first, if the ratio is within an error of the later effect. The estimate still does | 0.45 |

Each is from 40 to 100 draws. About 0.25 of each is there in any order: the lasso leaves out weak codes that the pooled analysis is given.

## Narrow intervals, which were bias

Variances were first multiplied by 1.2, a number tuned on these worlds, and hazard ratios still covered 85% to 98%. With the factor at 1, the estimate's spread was no more than the pooled analysis's. It was bias.
A patient's clones already counted as one in the variance. Each line has the mean gap from the pooled analysis, in its standard errors, over the same 45 to 48 draws.

| World | Change | Risk difference | Hazard ratio |
|---|---|--:|--:|
| `grace-lost` | The factor removed | 0.15 | 0.19, and the pooled analysis itself had 0.40 |
| | The ratio had nobody been lost | 0.18 | 0.19, and the pooled analysis had 0.02 |
| `grace-same-day` | The factor removed | 0.56 | 0.61 |
| | Later events compared like with like, each arm's weight kept whole, and no error added to the ratio | 0.49 | 0.50 |
| | That error added again | 0.28 | 0.28 |
| | An outcome on day 0 left out of the history (60 other draws) | 0.23 | 0.21 |

- **The truth and the Cox model were different averages.** The strategies barely differ in the first days, and censoring favours those days. The truth was always the average had nobody been lost, so the estimate now is too, and so is the reference's.
- **The later effect was too near 1.** It counted the treated arm's events within the period, but not the controls'. And weight that was given to tied events was taken from nobody, so the controls' added up to 1.018.
- **The order of a day is not identified.** A new world, with mixed order and a drug that acts late, had a bias of -0.7 and covered 87%. The interval now reaches to the other reading. As evidence of the learner's kind, that allowance was shrunk by its noise and cancelled by the balancing, so the Census gives it directly. Coverage became 98%, at 1.14 times the width.
- **An outcome on day 0 leaked into the history.** Only those who had started have a choice on that day, so the record predicted a start perfectly. Those rows' scores were extreme, and the model of censoring gave them weights of 20. A secondary outcome was 5 standard errors off in 2 of 40 draws of `grace-same-day-harm`. Leaving the record out took its error from 1.71 to 1.03 times the pooled one, and the main bias from -0.45 to 0.00.
  It was found last, in a column that only looked a little noisy. The worlds in which starts come first were run again, but for `grace-next-day`, `grace-mixed-harm` and 100 draws of `grace-day`.

Fitting censoring with the clones' weights was our first guess, and was not built: with 3% lost each day, the gap was no larger than with few lost. The guess was right, and [heavier loss later showed it](bugs/loss-in-a-grace-period-biased-risks.md). Sixty draws of `grace-mixed` and of `grace-same-day` from before the last change covered 98% and 97%, and their hazard ratios 97% and 95%.

## Long periods (W81)

A sick patient who declines on each of seven days can stand for hundreds who started. No patient may move a sum by more than a few deviations of its noise, so her weight is cut.
The table applies a study's own limit to the pooled analysis's weights, in two samples of 100,000 patients. The studies had 8,000.

| Days of grace | The limit | The largest weight | The controls' weighted events that are cut |
|--:|--:|--:|--:|
| 2 | 25 | 65 | 0.8 and 1.2% |
| 6 | 28 | 191 and 441 | 4.2 and 6.9% |

The risk difference has an outcome model to restore some of that, and the hazard ratio has none. The limit is a multiple of the noise, so it was not raised.

The expected failure checks that share, since the bias itself is too faint for a quick test. The hazard ratio's gap from the pooled one was 0.60 ± 0.14 standard errors on seeds 0 to 7, and 0.11 ± 0.20 on twelve seeds from 80000. On 40 seeds from there, after a later change to the model of censoring, it was 0.45 ± 0.11.

## Balancing once

Each day's weight is the fitted 1 / (1 - p), times a correction for balance. [The corrections compounded.](bugs/grace-weights-compound.md) These are the mean gaps from the pooled analysis, in its standard errors, over the same 12 draws of each world.
Their own errors are about 0.12, and 0.2 to 0.4 for the risk difference at 20 days.

| The correction on a day with no start | 2 days: difference, hazard ratio | 6 days | 20 days |
|---|---|---|---|
| In full, as in 0.7.0 | 0.39, 0.32 | 0.24, 0.58 | 16.1, none |
| None | 0.37, 0.25 | -0.08, 0.19 | 0.64, 0.41 |
| Applied to the odds, so in proportion to p | 0.36, 0.28 | -0.09, 0.24 | 0.39, 0.48 |
| **Its root, by the entry's days** | 0.41, 0.27 | 0.02, 0.27 | 0.23, 0.30 |

The three remedies are not told apart by so few draws. We took the root because it has the least spread at 20 days (0.67, against 0.96 and 1.29), and keeps the old weights where an entry has one day.
The other two were one line each: `1 / (1 - p)`, and `1 + p * balanced`.

With six days, intervals narrowed from 1.11 to 0.92 times the pooled width. So about half of the bias that we had put down to the limit on weights (W81) was this fault. The limit still cuts the sickest controls.

## Open

- A drug that is started because of the outcome, on its day, looks harmful. A check warns, and nothing corrects it.
- [W81](#long-periods-w81): with six days, the controls' weights add up to 1.03, and the privacy limit of about 28 cuts those of the sickest, which reach 100. Those lower the controls' risk by 1.2% and 2.8%. Twice the limit would give back only a third of the second.
- About 0.2 standard errors of bias is there in any order. We put it down to the lasso, and have not shown that.
- The dense fits' noise is not raised for a patient's days. With 6 days, one patient moved an entry about twice as far as in a study with a landmark. Those sums are seen only in totals.
- A site stores up to 32 histories for an entry. No large site was timed.

## Outcomes that leave the choices open

A timed main outcome ends a patient's choices. A further outcome cannot, or asking about it would change the others. So each keeps its own weights: one who has it on day s counts under "start" as herself, and under "do not start" with her weight up to that day. Her later choices are ignored for that outcome alone.

The day itself is the hard part, as it is for the main outcome. With U events on a day with no start and S on a day with one, there are two simple rules for "do not start". These were worked out on paper.

| Rule | Right if | Wrong if |
|---|---|---|
| U / (1 - p) | Starts come first, whatever the drug does at once | An event prevents that day's start. It is then too high by the odds of a start |
| U + S | The drug does nothing on its first day, in either order | It harms at once, as in anaphylaxis. Half or more of the harm is then lost |

So the Census counts S for each outcome, and the S that U would imply. Their ratio, plus one standard error and at most 1, is the share of the odds that U gets. That is the first rule unless the days of a start clearly lack events. Both sums have about one for each patient, where the main outcome's are weighted, so they cost little privacy.

With 3% bleeding in 20,000 patients, both arms were within 0.006 of the truth in each of five orders of events and starts, and with a harm at once.

That was not enough where a fifth bleed early and never start. The model of starting also reads their later days, so it understates everyone else's chance, and their weights under "start" add up to too much: 0.37 against 0.43, for 0.40 in both.
So for each outcome a site moves the starts that those days lacked back to the others, with one factor for each day. It is worked out from the early patients' own shortfall, so it is 1 if the outcome sways nothing, however small the site. Three seeds then gave differences of 0.013, -0.002 and -0.003, with a standard error of 0.011.

It costs one more pass over the days of choice in the Census and in Score, at a site that has such events. An outcome with its own weights sums its hazards over every row.

**What is left.** A `count` or `days` is settled by no record, so it takes the usual weights, and rests on the model of starting to learn that a record prevents a start. If the drug prevents such an outcome on its first day, the data look like events that prevent starts, and that day's benefit is partly lost. The main outcome's interval allows for that doubt, and a further outcome's does not.
