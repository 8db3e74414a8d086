# Making `features` mean what it says

`python -m benchmarks.fourier_models` gives the figures, in standard errors of a 60M-row study.

## The problem

With `features = 4000`, each site fitted its own seeded features by one faded step. They were never pooled, moved the estimate by 0.001
standard errors, and no test noticed when they learned nothing. A prototype tried seven laws for pooled features. None could replace
the search or the network, but those drawn under the models' gradient outer product helped under Gaussian-process confounding.

## Curvature without the matrix

The prototype's curvature took 107 core-seconds, and 44 MB from each sender. Conjugate gradients need only its product with a direction,
which is one pass and 140 kB, but each product is a round. So all depends on the preconditioner. For normal inputs the features'
covariance has a closed form, and with a cosine and a sine at each frequency it splits in two, so that the factors cost a quarter as much.

| 8 sites of 100,000 rows; 35.4 with no features | Products | Bias |
|---|--:|--:|
| The preconditioner's ridge by the method of moments | 6 | 29.9 |
| A fixed guess of 0.02 for the variance that the terms leave | 4 | 25.9 |
| A guess of 0.2 | 2 | 24.6 |
| A guess of 0.06, run for 14 products | 14 | 25.6 |
| A guess of 0.1, and the ridge lightened 6 times, not 2 | 3 | 20.0 |
| Lightened 16 times, with slower waves | 3 | 19.3 |

The moments were wrong by a factor of 100, since the terms had already taken the slow directions that dominate them. Lightening raised
the propensity's error from 0.044 to 0.046, against 0.047 with no features. The product lightens by 8.

## The site's correction must come second

I first added the shared change to a site's corrected terms, as the old step did. But the correction had already chased the same signal.

| Remainder at a site of | 30,000 rows | 1,500 rows |
|---|--:|--:|
| No features | 0.0173 | 0.0425 |
| The change added after the correction | 0.0117 | |
| And the terms give back their part, by a Newton step | 0.0110 | 0.0204 |
| **The terms are corrected on what the change leaves** | 0.0091 | 0.0133 |

The kernels have no offset, so the site changes the labels instead. Subtracting the change in risk would take a label outside 0 to 1, and
a 16-bit residual could wrap round. Scaling the label towards one end has the same mean, and stays inside.

## Small sites

A site of 900 rows may not send 4,000 sums. Features then share coefficients in turn: a sum of random features is a random feature of the
same kernel. A number too small to exceed the searched terms still only caps them, since people use it for a quick, nearly linear study.

## Results

On a new seed, with the network in every study:

| Covariates, and rows a site | Default | 1,024 | 4,000 | Core-seconds for 4,000: all sites, coordinator |
|---|--:|--:|--:|---|
| 8, and 400,000 | 18.1 | 15.8 | 12.7 | 48, 6 |
| 50, and 200,000 | 33.8 | | 29.1 | 61, 7 |

A cold study of one 8M-row site in `layers` took 44 s and 282 MiB on two cores, with all 4,000 coefficients pooled and not zero.

The gain is real, but far from closing the gap, and it costs up to five rounds. So it stays off by default.
