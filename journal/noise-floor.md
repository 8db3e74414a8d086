# A site's floor under the fitting rounds' noise

## The problem

[K1](bugs/a-request-sets-its-own-noise.md): a request decides both what each row adds to a sum and the sum's noise.

## Options

| Option | Outcome |
|---|---|
| Cut each row's part | Not built. Sound directions give a row with a rare flag up to 20 times the usual. A cut makes the solver's products non-linear, so a sound study that met it would get wrong weights |
| Make the layout's noise follow the directions' length | Not built. It covers one way of five, and a length does not say what rows add where features are collinear |
| Refuse a request that magnifies the rows | Sound studies reach any useful limit, as below |
| **Measure the rows, and raise the noise** | Chosen. The sums stay unbiased, and the planner already reads a total's noise from its summaries |

For each part that a request can magnify, the site takes the root mean square of what its rows add, over the part's least noise.
Above a limit, it multiplies the round's noise by the power of two that brings it back.

## Where the limit is

These are that ratio in 46 benchmark studies and 300 tests, with the floor off and before rows were weighed as shares of a patient.

| Part | Median | 99th percentile | Largest | The largest was |
|---|--:|--:|--:|---|
| Gradient | 0.7 | 1.0 | 33 | A rare, costly arm |
| Curvature | 1.0 | 2.2 | 4.4 | |
| Survey | 1.0 | 1.3 | 1.8 | |
| Imbalance | 2.0 | 3.3 | 53 | One patient's many rows |
| The solver's products | 1.6 | 2.9 | 64 | Six copies of each patient |
| Level | 0.3 | 1.1 | 29 | A constant outcome |
| Own effects' squares | 0.7 | 3.9 | 25 | A large, unlike hospital |

So the limit is 8, and 64 for the last two, which have few entries. With it, 14 of 42,236 answers in 586 tests got more noise. Six of those followed corrupt sums or units.

I had guessed that no sound study would meet it. But for a continuous outcome, balancing's noise follows `information`, which falls with the share of known outcomes, while what a row adds does not.
Those studies did have too little noise, and now get more.

## What it costs

Mean widths over 12 draws, in shapes that were chosen to meet the floor. The same hospitals contributed in all three columns.

| Continuous outcome | Draws with more noise | With the floor | Without | 0.5.0 |
|---|--:|--:|--:|--:|
| 80% of outcomes missing | 12 | 0.628 | 0.629 | 0.663 |
| 93% missing | 12 | 1.323 | 1.309 | 1.354 |
| Ten rows a patient, 540 patients | 1 | 1.348 | 1.352 | 1.300 |
| The same, 150 patients | 3 | 5.57 | 5.54 | 4.78 |
| Hospitals that treat nearly all or nearly none | 2 | 6.68 | 6.61 | 6.94 |
| The same, on the treated | 12 | 12.45 | 12.45 | 9.68 |
| A rare treatment with a strong predictor | 2 | 7.56 | 7.53 | 7.62 |

The floor adds at most 1.1%. The two rows that are over 5% wider than 0.5.0 are so without it.

A site's multiple is in its summary, so it tells a coordinator the size of those rows' parts, to a factor of two. It replaces a view of the same sums under less noise.
