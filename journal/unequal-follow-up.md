# Hospitals whose follow-up differs

## The problem

Two faults were suspected. The outside case `survival_site_short_of_horizon` had a headline that was about a standard error off, and the hazard ratio is not stratified by site.
Both were real, and the second was far worse than expected. `tests/scoring/test_unequal_follow_up.py` has five such worlds, and all five failed before these changes.

## The hazard ratio

Weights make the arms alike in their mix of hospitals at time zero. Each site's weights for censoring were stabilised by that site's own curve for each arm, so they did nothing to keep that
mix. Where risky hospitals follow the treated for less time, as when they took up a drug late, the late treated come from safe hospitals.

| `short_arms`, 20,000 rows at 20 sites | Bias, in SD | Covers | Error, over the pooled analysis's |
|---|--:|--:|--:|
| Before, 20 draws: the hazard ratio; a secondary outcome's risk difference | -3.9; -4.8 | 1; 0 | 4.0; 4.7 |
| After, 30 draws | 0.0; -0.2 | 27; 27 | 1.01; 1.01 |

Where both arms of a hospital are followed alike, the hazard ratio was already right.

| Option | Verdict |
|---|---|
| Stratify the Cox model by site | Not built. `summary-format.md` has its cost in noise, and it would leave the curves and the secondary outcomes' risks wrong |
| Lower each site's longer arm to its shorter one | Not built. It needs nothing from the network, but mends only the ratio |
| **Stabilise by the network's curve of censoring** | Chosen. The Census gives that curve roughly, and only its being common to all sites matters. A site is raised by at most 3, and beyond that both of its arms are lowered alike. The limit is a judgement |

A coarse interval used to take the weight of one fine interval in it. That is wrong where a site's follow-up ends inside it, so weights now change by fine interval for every outcome.

## A site that stops short

Its patients' later risk comes from the models, on a time scale from the Census. That scale was the network's crude hazard, which falls as frail patients and risky hospitals leave. Each site divided out its own
change of case mix, but a site with nobody at risk has none to measure.

Four things changed.

1. **The Census carries the models,** in a survival study. A site sends the events that its patients at risk would have, had each kept her hazard of the first fifth of follow-up. Every site sees that part, so
   the scale does not depend on who is followed for longer. The site's fit is kept for Score, so the cost is one prediction of up to 32,768 rows.
2. **The models' error in the time that was seen is carried through the time that was not.** Each patient's events less those expected get a further weight, of up to 2. Without it the sandwich saw none of the error
   in a short site's own level.
3. **The level is set exactly.** The models' hazards are constant in plain time. Each arm's are now rescaled to give as many events on the new scale.
4. **The scale's own sampling error is added,** in proportion to the risk that was extrapolated.

The first two were measured together, in five sites of 3,000 rows, of which one or two stop between days 100 and 200 of 365. The figures are before (60 draws) and after (250 other draws).

| Hazard | Effect: bias over SD | Standard error over SD | Covers | Treated risk: bias over SD | Covers |
|---|--:|--:|--:|--:|--:|
| Constant, and most have the event | -0.42; -0.09 | 0.92; 1.02 | 92; 96% | -0.77; -0.18 | 85; 95% |
| Constant and low | 0.04; 0.12 | 0.82; 1.00 | 95; 95% | -0.03; -0.11 | 90; 93% |
| Falling, and doubled at the short sites | 0.12; 0.10 | 0.92; 1.02 | 95; 95% | -0.94; 0.15 | 78; 94% |
| Rising | 0.81; 0.15 | 0.79; 1.00 | 80; 94% | -2.11; -0.20 | 35; 93% |

The second row has no bias to remove, so it shows the second change by itself. The last two changes came from a harder world, in which half of the patients stop short with three times a rising hazard. There the treated risk was
still 1.4 standard errors low, over ten draws. It passes its test with them, but what each gains was not measured.

**The curves** cannot be mended by weights where a site has nobody left. In that harder world their late points are those of the safe hospitals. Where some follow-up is unseen and the curve's end is surely off the
doubly robust risk, the gap is now shared out in proportion to the risk that accrues after censoring, and intervals allow for the move. Scaling the whole curve was tried earlier, and carried late noise to early points (`summary-format.md`).
A secondary outcome has no model, so its risks at first only got an allowance of the same share. That failed where the hospitals differ in that outcome alone.

**A secondary outcome** now has twelve more sums, if the Census shows that some site stops short: such sites' events and exposure. The combiner gives them a multiple of the others' hazard in each arm, and adds up the two kinds' risks.
In these worlds two of four sites of 3,000 rows stop between 0.3 and 0.55 of the horizon. The figures are before (24 draws) and after (90 others).

| The short sites' hazard | Bias of the treated risk | Covers | Bias of the effect | Covers |
|---|--:|--:|--:|--:|
| Three times the others' | -0.028; -0.001 | 4; 98% | 0.012; -0.001 | 83; 99% |
| A third of theirs, and rising | 0.015; -0.002 | 38; 93% | -0.008; 0.000 | 88; 97% |
| The same | 0.001; 0.001 | 100; 92% | 0.002; 0.001 | 96; 92% |

Where the hospitals are alike, intervals are 6 to 8% wider for it. My first variance scaled the whole risk's, and covered 90% in the first world. A late event stands for more patients than an early one, so each interval needs its own factor.
Short sites that differ among themselves in both risk and length of follow-up still share one multiple.

## Censoring and events that both cross

In `test_follow_up_shapes.py`, both hazards have a shape that depends on severity, so both models are wrong. The test passed by a hair. These are the biases of the two arms' risks at 300,000 rows, as means of five or ten draws.

| The site's Cox model of censoring | Control | Treated | The effect's standard error |
|---|--:|--:|--:|
| Release 0.4.0, which also had one of the event | -0.0032 | -0.0024 | 0.0032 |
| Slopes for each fifth of follow-up | -0.0073 | -0.0056 | 0.0027 |
| For eight pieces, with short early ones | -0.0058 | -0.0020 | 0.0027 |
| For the five coarse intervals | -0.0050 | -0.0022 | 0.0026 |
| **The same, with the square of the event's log hazard** (and the exact level, above) | -0.0011 | -0.0020 | 0.0025 |

## A horizon that nobody reaches

The interval used to be as wide as it could be, even where nearly everyone had had the event. It now allows only for those who had none when last seen, and for nothing if they are under 5%.
Noise took that share over 5% in 3 of 12 draws of a world where it is about 3%, so the decision takes one deviation of the noise off those exposed; then none of 12 did.

Over 150 draws, 18 still did, and their intervals were 13 times as wide as the rest. The share that the noise lets us see is truly near 5% there, so no amount of doubt would do: the fault was the step.
The allowance now grows from nothing at 5% to the whole bound at 15%, which leaves at most 5.6% uncovered where the step left 5%. The widest of 150 intervals is now 0.059, where the usual one is 0.012, and ten are over 0.03.

## Wrong guesses

- A first world of short sites seemed to show arms' risks that were five times as far off as the pooled analysis's. Three sites had been refused, because a secondary outcome's times looked like other units. Only the main outcome's time was
  excused for being of a shorter period. Every column of times now is.
- A site with shorter times and more events is still asked about its units, since those look the same. The dictionary settles it.

## What an independent use then found

These came from worlds of up to 500,000 rows that were written without sight of the code. My own worlds had continuous times, constant hazards on treatment and no competing event, and so hid them all.

| Fault | Cause | Change | Before; after |
|---|---|---|---|
| With no effect and many stopping on day 30, the hazard ratio was off | Breslow's likelihood flattens the slopes where half of the patients are tied, so too little was weighted for. A weight was also taken at its interval's middle, wherever the censoring fell | The likelihood for grouped times, and each interval's mean weight | 0.914; 1.003, where a pooled weighted fit gave 1.007 |
| With times in whole months, so was it | A patient who was censored on an interval's only month counted for half of it, though she was at risk for all of its events | Each site finds the lattice that its times lie on, and counts exposure in its points | 1.031; 1.002, as means of five draws |
| One site saw 90 days of a steeply rising hazard, and the risks were low | The factor that set the event's level was applied to the competing event too, which also had the event's time scale | A competing event has its own level, in plain time | 0.143 for 0.154; within 2.8 standard errors |
| With no effect, a site's rate ratio was 1.47, and the network's 0.88 | Events over each arm's own time at risk depend on its follow-up, if the hazard changes. I had documented that, which was no fix | The rate is that with nobody censored | Both within 2.8 standard errors of 1 |
| With no effect, every profile was shifted by -0.01 | The profiles' cap on a patient was a tenth of the headline's. Weights for censoring fall on one arm's late events, so it cut those | Their noise, and so their cap, grows to the headline's as censoring reaches a half | -0.009 and -0.010; 0.001 and -0.001 |
| A site with no `stop` recorded was followed by intention to treat, in silence | The check for an unrecorded column misjudged how much a column of whole days varies | A site of 100 patients with that column wholly blank is asked | The site is left out, with the cause |
| With staggered entry, a late point of the curves' difference was 0.082, for none | Not isolated | It went with the changes above | 0.006 (-0.001 to 0.014) |

A large site's level is its own, so the further weight on its seen events may now pass 2, by one for every ten events and up to 20.

One fault is only halved. Where 98% of an arm stops treatment, and the sicker stop sooner, the weights reach their limit of 20 and the models take over. Their hazards are constant, so with a falling
hazard they are too high for those who stop early. As those patients left, the Census took that for a change of case mix, and its time scale came out too flat. It now scales each stratum of censoring by itself.
These are means of six draws of 500,000 rows with no effect, in which the headline's standard error is 0.003.

| | The headline | Covers | Bias of the treated risk | The sickest subgroup's effect |
|---|--:|--:|--:|--:|
| Before | 0.0062 | 2 | | |
| With a patient's time at risk integrated exactly, which I had guessed was the cause | 0.0058 | 2 | 0.010 | 0.019 |
| **And with the strata** | 0.0035 | 5 | 0.007 | 0.014 |

The check `follow_up` fails in such a study. Fitting the shared hazards on the patient's time scale should remove the rest, and was not tried.
