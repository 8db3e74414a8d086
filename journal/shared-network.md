# A shared network

## The problem

A function of sums of functions is beyond any product of a few atoms. In `layers` at 60M rows the terms left 21 to 26 standard
errors (SE) of bias, and the interval had to be 9 to 22 times the plain one. One world cannot show what is general, so I
added five. Each passes the covariates through random weights to make the severity:

| World | Shape |
|---|---|
| tanh | 10 inputs, two layers of 16 tanh units |
| small ReLU | 10 inputs, 16 and 8 ReLU units |
| wide ReLU | 30 of 50 covariates, 32 and 16 ReLU units |
| ridges | 20 of 50 covariates, 24 tanh units |
| process | 8 inputs, 200 cosines: nearly a Gaussian process |

Bias is the remainder against the true models, before the probe takes anything out. Each figure is one draw.

## Where it lives

`python journal/paths/local_networks.py layers 34` gives every local learner the final trainer and 6M row-visits, and
blends it with the site's models as well as the truth allows. Bias times 10,000, where one SE is 1.2:

| Site's rows | Terms | Local, on residuals | Local, afresh | Local, one a model | Nearest neighbours | **Shared** |
|---|---|---|---|---|---|---|
| 2,400,000 | 23.1 | 21.5 | 3.5 | 3.2 | 6.6 | **0.6** |
| 812,000 | 32.9 | 32.8 | 9.4 | 12.7 | 11.5 | **0.8** |
| 246,000 | 21.1 | 21.1 | 18.1 | 20.1 | 8.9 | **0.5** |

- **Residuals cannot be learned.** I was sure that an offset would save the network most of its work. But the truth is a
  small network, and the truth less 500 terms is not. Even with noise-free labels, 23 SE fell only to 14; afresh, to 0.8.
- **One site has too few rows.** The network gains nothing until its units lock on to the true ones, and that takes
  millions of rows. Local networks need no message, which was their appeal.
- **Separate networks for the two models gained little.** Independent noise does multiply to nothing. But what is left is
  the part that both fail to find, and each has half the evidence. Using one as the other's instrument gave 5.2 SE in `layers`, 8.8
  in tanh and 11.7 in process; one network gave 7.4, 12.2 and 14.5. That was too little for twice the cost.
- Neighbours see 65 to 75% of the bias in `layers` and process, half in tanh, and a fifth in wide ReLU.
- A full Gauss-Newton step, on all 2,000 to 5,000 of a half-trained network's weights, removed at most 43% of what was left.

## What made it learn

From a floating-point model of the trainer, 4.8M visits unless it says otherwise. The terms alone left 23, 19 and 15 SE.

| Units | `layers` | tanh | process |
|---|---|---|---|
| ReLU | 19.2 | 16.8 | 15.1 |
| Sigmoid | 21.4 | 8.7 | 14.9 |
| Creases, then sigmoids | 6.0 | 17.1 | 14.5 |
| Half of each in the first layer | 7.4 | 12.2 | 14.5 |
| The same, 14M visits | 3.9 | 9.2 | 12.2 |
| One learned curve a layer, 14M visits | 4.9 | 5.4 | 12.1 |

**The curve matters more than the size.** A network with the wrong curve is a universal approximator in theory, and no better
than the terms in practice. So each layer learns its mix of a crease and a sigmoid. Later trials, with three sites and 9M visits:

| Change | `layers` | tanh | Kept |
|---|---|---|---|
| A line and a bump in the mix too | 1.8 | 9.7 | No: the mix drifts to shapes that only damp the noise |
| A crease and a sigmoid, with quicker steps | 1.1 | 6.4 | |
| Lean to the larger part | 1.5 | 5.1 | Yes |
| That, and smaller first weights | 1.3 | 2.9 | Yes |
| That leaning, and no momentum | 1.3 | 3.4 | Yes |
| That leaning, and a group lasso | 1.6 | 4.9 | No |
| That leaning, and the second layer reads the inputs | 1.4 | 5.3 | No |

Seeds alone move these by 1 to 2 in tanh. I tried Adam only with ReLU units, where it was no worse than the Kronecker
steps because neither learned.

**Turns.** I expected the average of separately trained networks to be rubbish, and planned a relay. With turns of 3M rows
and a high rate it was rubbish: 21 SE. With shorter turns the units stay in step, and four sites bear a higher rate than one and beat it (3.2 and 6.0 against
4.8 and 9.6). Most of the gain still comes from steps in sequence, so there are six turns and only six sites.

## Exact, and cheap

The first exact trainer rounded every signal and weight so that BLAS could not round. It took 1.0 µs a visit, mostly in
rounding and table look-ups. Single precision in a fixed order needs neither, is shorter, and with three small kernels takes
about 0.35 µs. Its NumPy twin is slower, which only a site without a compiler pays.

## When to train

Six more rounds are too dear for every study, and a trial run cannot tell: the gain comes late. But a search that meets such a shape ends with
faint terms along directions. Their count at one site:

| Worlds | Faint terms along directions |
|---|---|
| `layers`, both ReLU worlds | 1 to 35, usually 8 or more |
| ridges | 0 to 14, usually 3 or more |
| `waves`, `friedman`, dense | 1 to 11 |
| `meridian`, over 7 studies | 2 or more at 6 of 58 sites |
| `bedside`, `mixed-terms`, `organs`, smooth | 0 |

My first rule, five at half the sites, missed ridges and its 11 SE. It is now two, which wastes the rounds in `waves` and
`friedman`. A shape that leaves no such trace would still be missed.

## Results

At 60M rows. Bias is from 13 sites that stand for the 40, on the seed used for tuning; past the rows that were stored, covariates
repeat with fresh labels. The last four biases are from a first layer of 40 units. Error and width are from whole studies on a fresh
seed, after the probe, in the oracle's SE and widths. All five intervals covered.

| World | Bias without | With | Error | Width |
|---|---|---|---|---|
| `layers` | 26.1 | 1.2 | 0.7 | 2.0 |
| `tangle` | | | -0.4 | 2.3 |
| tanh | 18.4 | 1.8 | -0.8 | 2.0 |
| small ReLU | 11.7 | 4.1 | 0.3 | 2.7 |
| process | 14.1 | 8.4 | -3.6 | **7.0** |
| ridges | 11.1 | 2.3 | | |
| wide ReLU | 21.9 | 11.2 | | |
| dense | 2.2 | 1.3 | | |

In `layers` the network adds 40% to the busiest site's CPU time (13.0 to 18.2 s), and 60% to the sum of the rounds' slowest answers
(18 to 29 s). With 50 covariates and 18M rows those are 76% and 68%, since the same few sites take every turn. A turn needs under
140 MiB, and a site's peak does not rise.

Smaller studies, with the network forced on. "Own" is the estimate's error against an oracle, less the remainder: the price of
one network for both folds, which has seen the rows that it scores.

| `layers`, rows | Bias without | With | Own, without | With |
|---|---|---|---|---|
| 4,300,000 | 6.9 | 0.4 | -0.36 | -0.24 |
| 850,000 | 3.8 | 2.5 | -0.35 | -0.70 |
| 210,000, one pass a turn | 2.6 | 2.5 | -0.18 | -0.36 |

So it is no help at ordinary sizes, and it starts only where its six trainers hold a million rows. There the price is
small, and a network for each fold would double the cost.

**Still missed:** wide ReLU and process. Neither is recovered in 12M visits a site, and 64 and 48 units gained under a tenth.
