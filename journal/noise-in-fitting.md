# Noise in the fitting rounds

`messages/learner/request.py` sets the noise.

## The problem

The prototype of the learner had exact totals, and that of sealing left the fitting rounds open. Nobody had tried noise on a gradient, a curvature
or a histogram of residuals. A patient is in every one of up to 20,000 entries, so noise that hides her in each does not hide her in all together.

## The choice

| Sums | Who reads them | Noise on an entry |
|---|---|---|
| Gradient, imbalance, and the solver's products | Coordinators. They become coefficients, which sites and auditors read | A patient's residual times √(terms kept × the term's mean square), and at least the residual. Balancing has half of that |
| Curvature, histograms, Fourier transform | Coordinators. Only the choice of terms comes of them | What one usual patient adds |

The table below is the distance that one patient moves a group's sums, in deviations of the noise, over all of a part's entries. It is the
median of 60 patients in `curved` at 4,500 rows, with the request held fixed. Sites refit their own effects, which is how an outcome moves the curvature.

| Part | Entries | Her outcome changes | She is left out |
|---|--:|--:|--:|
| Gradient, last fit | 80 | 0.6 | 0.5 |
| Gradient, with offers | 276 | 1.2 | 1.0 |
| Imbalance | 1,062 | 0.4 | 1.6 |
| Curvature, last fit | 1,640 | 7 | 11 |
| Curvature, with offers | 19,182 | 12 | 29 |
| Histograms of residuals; of information | 11,940 each | 18; 56 | 15; 49 |
| Fourier transform | 4,096 | 28 | 23 |

**So a coordinator that knew every other record, or could repeat a request on a cohort one patient apart, could find her in a survey.** The
distances of a study's rounds also add in quadrature. Release 0.4.0 sent such sums with no noise, for each site, but on a secret 80% of its patients.
A site puts [a floor](noise-floor.md) under the scales in a request.

## What it costs

Cells are the root mean square gap from the oracle's estimate, in its standard errors, at 4,500 rows in three batches. There were 44 harsh
and 28 blind draws, the same in each row, so a cell is good to about 10%, and a difference to rather less.

| Noise | Harsh | Blind |
|---|--:|--:|
| None | 0.82 | 1.26 |
| **As chosen** | **0.89** | **1.37** |
| Enough for the surveys and curvature too: 10 to 50 times as much | 1.30 | 1.70 |

The last row is what hiding her from a coordinator would cost. Intervals still covered, at the same width, but the error would be about 1.65
standard errors where the goal is 1.5. It is four multipliers in `request.py`.

An earlier version had three patients' worth on the curvature and the survey, and half as much on the gradient as would hide a patient among all
the offers. It gave 1.15 in the harsh worlds, against 0.86 with none. Taking the noise off one part at a time gave 1.07 (gradient), 1.02 (curvature),
1.12 (survey) and 1.05 (balancing). No one part was to blame.

## Using noisy sums

- **A gradient with noise S is worth H (H + S)⁻¹ H.** That one substitution deflates the search's χ², shrinks the step, and is positive even where
  noise has made H indefinite. I first added a ridge for the curvature's noise on top of S. The larger of the two is enough.
- **The intercept cannot go through the gradient.** Once each site's own is profiled out, its curvature is about 4 a site, far under the noise.
  Sites send how far their level is off instead. With no events that too is mostly noise. Dividing it by next to no information threw a hazard from
  e⁻¹⁰ to over 1, and the next round's sums outgrew their units. The level is now shrunk like any other noisy figure.
- **Offers need not count towards the gradient's noise,** since no coefficient of theirs is sent unless they are kept. Counting them lost a band of
  patients who are never treated in 9 of 24 networks of 2,000 rows, against 2 with no noise on the gradient. Leaving them out, and taking a treatment's residual as
  a half and not 1, lost it in 1.
- Noise in the imbalance counts as a further ridge, or the weights would chase it.
