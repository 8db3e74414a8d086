# Noise on the Score summary

This supersedes the tests of isolation in [the Score summary](score-summary.md) and the blur in [one patient](one-patient.md).
`python -m benchmarks.disclosure` gives the figures, unless a paragraph says otherwise.

## The problem

Release 0.2.0 sent exact sums, and guarded them with tests of nearness: between studies, between flags, and between a
number and a flag. They refused 12 of 23 ordinary analyses of the stroke trial. Yet one event in 9,000 patients gave its
hospital and four subgroups every time, since no test of who is in a sum can hide what is summed.

A prototype compared four mechanisms on the headline, the subgroups and one vector. Noise at 5% of the sampling variance,
and dropping 5% of rows, cost 2% of width and hid nothing where events were few. Noise added once by a coordinator was
cheapest, but would close bundles to their owners. So each site adds noise with a floor: a usual patient moves the whole
summary by at most about mu = 1 standard deviations. What follows is what the prototype left open: all the other numbers.

## Shares

The squares of mu add up, so each part has a share. They are fixed, and not rescaled to add up to 1, so that asking for a
survival curve does not widen the headline. A study with subgroups and modifiers spends up to about 1.4 at a small site.

| Part | Share | Why |
|---|--:|---|
| The arms' means | 0.5 | With 0.44, the trial's worst analysis was over 1.3 times as wide in one draw of five |
| Subgroups | 0.22 | With 0.18 the trial's subgroups were 1.26 times as wide, over the aim of 1.25 |
| The basis; curves; each control | 0.1; 0.1; 0.055 | Only where the study has them. The basis and the controls gave up 0.02 and 0.045 for [the test of misfit](small-studies.md) |
| Squares, of the headline and of the rest | 0.045, 0.015 | See below |
| Rows; events; each check | 0.04; 0.03; 0.01 to 0.03 | A count is then wrong by 5 to 10 patients |

Every sum also gets 4% of its sampling variance. That costs 2% of width, and makes a large site's studies nearly free.

## Means, not totals

With a noisy total over a noisy count, a count that is out by 5 moves a risk of a half as much as the total's own noise
does. So the site adds noise to the mean, and the count only weighs the site against others.

## One draw for effects that move together

A patient's event is in the headline, the treated, the overlap population, each subgroup and ten points of a curve.
Independent noise on the treated and overlap estimands, at their share, would be worth 50 events an arm at each site. So each
effect takes a multiple of the headline's draw, and its own noise hides only the rest. In a trial that rest is nearly nothing.

A subgroup's multiple was a half in the prototype, which halves what is left. That is wrong at a large site, where the
headline's noise follows its sampling error: by arithmetic, a subgroup of 2% would be 22% wider. The multiple moves from a half
to the subgroup's share of the rows as the site grows. Inside and outside a subgroup then have negatively correlated noise,
which the contrast must count.

## Squares

One event adds w^2 to a sum of squares, so at any share that can be spared, the noise is 8 to 50 events' worth. A site with 20
events cannot give its variance that way. But the noisy means imply one: patients x mean squared weight x p (1 - p). The site
sends the precision-weighted mean of the two. I had hoped to send the variance that the models expect with little noise, as
each patient adds little to it. But the site's own intercept follows its events, so it tells as much as they do.

One site of 500 confounded rows, with a common outcome (`test_coverage.py`'s first law, median of 40 draws):

| | Sampling variance, x 10,000 | Half-width |
|---|--:|--:|
| Exact | 22 | 0.097 |
| Each square drawn towards its prior | 26 | 0.111 |
| The gap between observed and expected squares drawn towards nothing too | 25 | 0.106 |

An interval takes the larger of the observed and expected squares, so noise in their gap only ever widened it. Two priors were
badly wrong at first, and tests found both. Time lost was given an event's variance, 14 times too much. The overlap population
inherited the expected squares of patients who lack an arm, which is just what it exists to avoid.

A small site's subgroups rest almost wholly on the prior. Under heavy censoring one had 5 times its exact variance.

## The basis

Noise on each entry of a Gram matrix of 56 terms has a norm of about 3,000 rows, and leaves it indefinite. The site sends the
covariance of k made-up normal patients instead, with k set by the share. That is always a covariance matrix, needs no
whitening from the coordinator, and errs in proportion in every direction. A ridge hides a patient whom two flags single out.
This is the one place where the noise's shape comes from exact sums.

The scores' covariance with the basis gets its noise in the whitened coordinates of that noisy matrix. I first meant to send the
noise's covariance beside it. But four readers assume that the noise is proportional to the Gram matrix: the ridge's evidence,
the guess at what the basis omits, the families' misfit and a site's own curve. Each would take noise for signal. So the site
sends A M^-1 A and A M^-1 b, for the total covariance M: the sums of fewer patients with no noise. No reader changed. Only the
subgroups' rows are sent again as they are, for contrasts.

## An extreme cost

Noise on the scale of a giant hides its subgroups, but the width of that hospital's interval names the hospital. No unbiased rule
can avoid that. `paths/extreme_rules.py`, on 400 log-normal values of log scale 2 and mean 1:

| Rule | Bias | A giant is read to 5% | Its hospital shows |
|---|--:|--:|---|
| As it is | -0.003 | Always | Yes |
| Blurred by up to a half, as in 0.2.0 | -0.003 | 10% | Yes |
| Clipped at 11 times the 11th largest | -0.066 | Never | Yes, since the fence is far out |
| **A lone value that the site's own tail makes surprising takes the next one's** | -0.014 | Never | No |

At log scales of 1 and 1.5, with 1,000 rows, the bias is under 0.3% and 1%. Other values are summed in full, and the noise is
scaled by the residuals' kurtosis, which comes to the largest value's size where a few dominate. The rule's cost: if an effect lies
in catastrophes that each site sees once, it is underestimated. Two at one site show the hospital.

## Exact on every processor

Draws come from SHAKE-256 of the table's secret, the site, the request and the exact sums, through the project's own logarithm and
cosine. SplitMix, which draws everything else, can be run backwards from one known draw. Results are rounded to a 32nd to a 64th
of the noise's deviation, so that their last bits say nothing.

## Results

| The stroke trial's 23 analyses, in 17 countries | Median | Worst |
|---|--:|--:|
| Headline width, over that without noise | 1.06 | 1.21 |
| Subgroups' | 1.23 | 2.9 |

All 23 keep all 17 sites. The worst analysis has 1% events, and depends on the draw: at a share of 0.44 it was 1.23 to 1.34 over five
draws. For a while it was 1.41, and I suspected the squares. But the standard error was only 1.24 times as large. The rest was an
allowance for bias, made wholly of the noise on a figure that is zero in any trial. Such a figure is now not sent.

Width over that without noise, and percent covered, in 150 confounded networks each. Coverage is good to about 2 points.

| Sites, rows, outcome | Headline | Subgroup | Contrast | Treated | A site's own | Profile |
|---|---|---|---|---|---|---|
| 20, 100, 20% | 1.22, 97 | 1.67, 97 | 2.11, 98 | 1.35, 93 | 1.20, 95 | 1.39, 97 |
| 10, 1,000, 1% | 1.25, 94 | 1.80, 97 | 2.31, 97 | 1.43, 95 | 1.16, 97 | 1.31, 100 |
| 10, 1,000, 20% | 1.04, 98 | 1.09, 98 | 1.15, 97 | 1.05, 97 | 1.05, 95 | 1.05, 99 |
| 4, 20,000, 20% | 1.02, 97 | 1.03, 95 | 1.03, 95 | 1.02, 96 | 1.02, 96 | 1.48, 100 |
| 10, 1,000, log-normal costs | 1.13, 97 | 1.40, 95 | 1.62, 97 | 1.09, 93 | 1.11, 95 | 1.09, 98 |

No sound site was called discordant. The profile's 1.48 was 1.03 before profiles came from Fourier sums, which have their own noise.

One patient's outcome was guessed from two studies in 60% of 1,500 pairs, at 100 rows and at 1,000. A lone event's traits were
guessed in 52% from the result and 58% from the site's summary, and an extreme cost's in 52% and 59%. The hospital, one of six,
was guessed in 32% and 24%.

On the catheterisation data, the default's estimate lay 0.6 to 1.6 of the reference's standard errors from it over seven keys, and
0.9 without noise. That spread includes the noise in the shared models. The largest summary grew from 110 kB to 180.

## What is not claimed

The models are taken as fixed, though a site corrects them on its own rows. A patient with a large weight, many admissions or a rare
level gets less than mu. The bounds for the bias terms are estimates. Which parts are withheld under the rule of 11 is
exact. Sites of under about 25 patients an arm spend more than the shares, and the account says so.
