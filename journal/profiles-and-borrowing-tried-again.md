# Profiles, further outcomes and borrowing, tried again

Four open faults each got one more trial, and none of the remedies was kept. The scripts are in `paths/finishing-the-score/`.

## A profile beside a seldom treated subgroup (W72)

A profile that gives a subgroup's column takes the models that know every subgroup, and so their heavy weights. `pinned_profiles.py` takes its shape from the study's own models instead, and moves its level to the subgroup's effect. That needs no new sums.
Cells are the coverage and width of two profiles, on 24 draws of 6,000 patients.

| The subgroup's column | Now | Pinned |
|---|---|---|
| Does not sway treatment | 100, 0.60; 100, 0.37 | 92, 0.47; 100, 0.31 |
| Sways it | 100, 0.59; 100, 0.40 | 96, 0.56; 92, 0.42 |
| Sways it only in women | 100, 3.29; 100, 0.39 | **0**, 0.54; **29**, 0.32 |

I had taken confounding of the shape to be of second order. It is not, and nothing in the sums tells the last row from the first. Today's intervals cover in all three, so W72 is now listed as imprecise, and not as wrong.
The remedy that is left is to [send the profiles' sums for one more family](paths/profiles-for-each-family.patch), but only where the Census shows that the full set's weights are far heavier.

## A faint step (W15)

A step is weighed only if a first look finds some evidence of it. `steps_and_waves.py` always weighs one, with higher odds. Cells are the coverage and width beside the step's place, on 20 draws of 1,500 patients.

| The effect | Now | Always weighed | With 20 times the odds | Taken as certain |
|---|---|---|---|---|
| A step | 70, 0.76 | 83, 0.89 | 86, 0.91 | 86, 0.91 |
| A line | 100, 0.54 | 100, 0.65 | 100, 0.68 | 100, 0.68 |
| Flat | 100, 0.42 | 100, 0.48 | 100, 0.49 | 100, 0.50 |

Even a certain step covers only 86%, so the fault is in the posterior of its place and height, and not in the odds. The price would be 14 to 26% on every profile, so nothing changed.
Ripples (W16, W46) need features that the profiles' sums do not have, and were not tried again.

## A wave in a secondary outcome (W40)

The weights balance random Fourier features, so the same script made a third of those 2.5 times as quick. Cells are the bias in the interval's standard errors, on 10 draws.

| The wave, in radians a deviation | Now | With quicker features | As the main outcome |
|---|--:|--:|--:|
| 5 | 1.84 | 1.69 | 0.12 |
| 2.5 | 0.86 | 0.67 | |

The balance is a ridge regression, and takes out little of an imbalance that is so near chance's. Only the outcome shows the wave clearly, so the cure is still a survey of each further outcome's residuals.
That is a new stage, whose noise 80 outcomes would share. It was not built.

## Small hospitals and sealed totals

A hospital's own effect has its own noise, but a sealed total has one draw for all. So the gap between a total and the sum of its hospitals' effects is known noise, and `tied_to_totals.py` takes each one's share of it off before they borrow.
Cells are the smallest third's error after borrowing, over an oracle's at each hospital alone, on 16 draws of `benchmarks.accuracy.hospitals`'s `family`.

| The smallest third's rows | Now | Tied to the network's total | To a total of the smaller half | With no noise |
|---|--:|--:|--:|--:|
| 120 to 250 | 0.83 | 0.89 | 0.82 | 0.57 |
| 400 to 840 | 0.48 | 0.49 | 0.46 | 0.39 |

The second total is simulated, and is of exactly the true family, so it is the best case. It gains next to nothing. The noise's harm seems to be in telling which hospitals are alike, and not in the family's mean.
Small hospitals do gain as it is. On 32 draws the error was 0.69 in the first row, 0.44 where all agree, and 0.76 where their effects vary, against 1 for an oracle with no noise.
