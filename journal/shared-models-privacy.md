# Keeping one patient out of the shared models

`python -m benchmarks.privacy.shared_models` and `benchmarks.privacy.network` give the figures.

## The problem

Every hospital receives the pooled coefficients, the learned terms and any network. With one event in the network, each trait's
coefficient followed that patient. Noise at each site is no remedy: in the prototype, 20 sites of 100 rows then covered 36%.

## The mechanism

- A site's Fit sums leave out a keyed 20% of its patients. That blurs the difference of two studies even for a coordinator, but it
  cannot hide a lone event.
- A coordinator adds noise once, to the pooled gradient, keyed by the summaries. It has the shape of the curvature, so the fit only
  has to count its rows as fewer, and the penalties tune as before.
- Thinning already adds a fifth of the sampling variance, so only the rest of what is needed is added. For two folds, a model with
  over ten events for each term gets none.
- Each fold has its own draw. One draw for all would cancel in the difference of two folds, and leave the patient.
- The coefficients before and after the Newton step both reach the sites, so they share a draw, which two could average.
- Labels are held within six standard deviations, which is all that an extreme cost needed.

| Right guesses; a coin gets 50% | With neither thinning nor noise, 60 trials | With both, 120 trials |
|---|--:|--:|
| A lone event's traits, 9,000 rows | 90% | 49% |
| The same, 60,000 rows | 82% | 52% |
| One of five events | 66% | 51% |
| An extreme cost's traits, at 900, 9,000 and 60,000 rows | 57%, 52%, 60% | 58%, 51%, 55% |
| An outcome from two studies, at 20% and 1% | 93%, 100% | 55%, 58% |

Each is the better of the reader's ways. The labels are clipped in both columns.

## What is not a sum

I expected the learned terms to show a lone event, since a site ends its search with guesses. They did not: 43% to 54%, for a reader
who was even told the patient's other traits. A term must hold for 11 patients and is fitted to the treatment too.

I expected the network to show nothing, with a few thousand weights and a million rows. For common outcomes that held: 51% to 53%
from two studies. But a network can be started by the treatment's shape, and its outcome head then has one event to learn from. That
patient's traits were read in 68% (16 trials). Reversing 40 keyed labels at each site brought it to 53% (40 trials).

Quantiles and terms are functions of the cohort, so two studies could be compared for plain equality. They leave out a keyed 5%.

## Not measured

What the noise costs the models of very small networks, apart from the accuracy tests, which pass. A reader who inverts the
penalties. A coordinator, who sees each site's exact sums over its kept patients.
