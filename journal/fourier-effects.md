# Fourier features for the effect on kinds of patients

`python -m benchmarks.fourier` gives the figures. Constants were tuned on seed 0, and results are from other seeds, with the same shapes.

## The problem

The effect basis has at most 56 terms, so at 60M rows its error is nearly all what it cannot express, and a two-way ripple was covered
in 35%. A prototype halved the error with 512 features. But each site sent two matrices of 135,000 entries, evaluated every feature
for every row at 1 µs, and added no noise. That is 8 s at a site whose whole study should take 2, and half a megabyte from each of 1,000 sites.

## Sums through grids

A feature reads at most three modifiers. Cut each number into 24 cells, and a feature is a small table. So a site adds each row into a few
grids, five for six modifiers, and applies the features to the grids' margins at the end.

| Six modifiers, on a busy machine | For each row | At the end |
|---|--:|--:|
| `np.add.at` on complex numbers | 74 ns | 41 ms |
| A kernel | 14 to 49 ns | 33 to 64 ms |
| Summing out one axis at a time | | 19 ms |

The cells cost accuracy at a jump: about 0.0037 remains for two steps of 0.03, at any size.

## No Gram matrix is sent

| Option | Why not |
|---|---|
| Every site sends it in 16 bits | 262 kB from each, kept for ever, and its noise would swamp it at all but the largest |
| A few large sites send it | Summaries would differ in size, and a different mix of patients scales the effect by the ratio of densities |
| **Rebuild it from the features' means** | Those already fix every margin of one, two or three modifiers |

Only the last was built. `predict` draws 65,536 patients from a Gaussian copula, and tilts them to match the pooled means. Getting
that right took four tries. The measure is the error that the made-up matrix puts into a fitted sine, as a share of it.

| Made-up patients | Error |
|---|--:|
| Margins learned from the features, stage by stage | 14% to 20%, and once 10,000 times |
| Sites send each modifier's histogram; a blank is a variable of its own | 2.5% with 193 features, but 17% with 454 |
| Independent draws in place of Richtmyer's sequence, which resonated with the waves | 5.6% |
| Scrambled Halton points | 3.2% |
| For comparison, 65,536 of the real patients | 5.8% |

With noise, the tilt then followed it wherever patients were few, and a ripple's error was 0.23 against 0.05 without noise. A prior that
stiffens quick features gave 0.058. Last, with twenty correlated modifiers, pairs that had no feature were taken as independent, and
coverage was 47%. So every pair must have features, or the study keeps the small basis.

All of this runs in `predict`, on the analyst's machine. The combiner's time and the estimate's bits are untouched, so it can use BLAS.
A result's plots by modifier need [something cheaper](#curves-along-one-modifier).

## Noise

The small basis is whitened before its noise, which protects a usual patient. Waves lie within plus or minus 1 for everyone, so here
plain noise on each sum protects the patient in the furthest corner too: their squared length is within 20% of the usual. That answers
the worry that so many waves make a fine histogram. Each count has noise of 35 patients or more. With 512 features and 20% events, the
noise is worth about 64,000 rows a site, so sites are weighted by it, and there is one feature for each 200 rows.

## Tuning

| At 6M rows, over the small basis | Error | Half-width | Mean coverage |
|---|--:|--:|--:|
| The prototype's frequencies | 0.67 | 0.43 | 92% |
| Joint frequencies 1.05 apart, not 0.75; features of three modifiers count as late | 0.57 | 0.50 | 93.5% |
| Prior variances at their posterior means, for the estimate too | 0.66 | 0.56 | 96% |
| For the interval alone, by a quarter of the doubt; the slow half of the features | 0.57 | 0.47 | 94% |

The product takes 0.35 of the doubt, and the slow 60%. A spacing of 1.2 was worse again, since the waves then repeat within the range.
At 600,000 rows, with the prototype's frequencies, the error was 0.92 of the small basis's, and the half-width 0.51.

A site's detail was first fitted with its transfer weights as they stand. A site of 900 rows then counted its own noisy sums so heavily
that its error rose from 0.057 to 0.079. No patient counts more than three times their share.

## First results

Error and median half-width in ten-thousandths, and coverage. The small basis is on the same summaries; release 0.2.0 on the same
rows had a mean error of 54 and half-width of 154 at 6M.

| Effect | 6M: features | Small basis | 60M: features | Small basis |
|---|---|---|---|---|
| Linear | 16, 41, 100% | 18, 59, 100% | 5, 16, 100% | 7, 46, 100% |
| Smooth | 21, 50, 100% | 32, 165, 100% | 9, 21, 99% | 16, 160, 100% |
| Steps | 47, 77, 89% | 75, 267, 100% | 44, 47, 84% | 71, 269, 100% |
| A two-way ripple | 34, 139, 99% | 102, 88, 49% | 28, 124, 99% | 100, 44, 36% |
| A corner | 61, 79, 87% | 88, 201, 96% | 54, 59, 84% | 85, 186, 95% |
| A two-way pocket | 28, 78, 99% | 85, 261, 99% | 16, 48, 100% | 81, 258, 100% |
| Curves times flags | 25, 54, 99% | 37, 144, 100% | 11, 23, 100% | 24, 146, 100% |
| A sigmoid of five modifiers | 52, 59, 80% | 57, 141, 82% | 31, 68, 98% | 55, 59, 75% |
| A three-way pocket | 38, 79, 97% | 69, 174, 98% | 25, 36, 90% | 66, 149, 96% |
| Ratio of geometric means | 0.59, 0.45 | | 0.45, 0.34 | |

Jumps were covered less well than before, since the interval was the same near the jump as far from it. At a small site, the mean
coverage was 98%. In one more draw at 60M rows the small basis's grids raised a false alarm, in 0.2.0 too, and its half-widths were
near 300 for every shape. The features' were 41, as here.

## Intervals at a jump

Each fit was kept, and further variances were tried offline on 51 studies. Coverage is at 60M rows, but for the sigmoid at 6M.

| Added to the variance | Steps | Corner | Sigmoid of five | Half-width over the small basis's, at 60M |
|---|--:|--:|--:|--:|
| Nothing | 85% | 85% | 92% | 0.35 |
| 0.1 of the squared slope across a cell | 96% | 92% | 94% | 0.47 |
| 0.3 of the square of the quick features' part, at its largest nearby | 92% | 94% | 93% | 0.45 |
| 0.3 of the squared second difference across a cell | 94% | 96% | 92% | 0.43 |
| 0.25 of that, with the constant part halved | 93% | 95% | 88% | 0.36 |
| And twice what only features of three modifiers explain | 93% | 95% | 95% | 0.41 |

The slope charges every steep, smooth effect. The second difference charges only what bends within a cell, and is read from the features' tables, so
it costs no further features. The sigmoid's error is in four and five modifiers at once, which no feature reads, so three stand in for them. The product takes 0.4.

On fresh seeds the error at 60M rows is 0.48, and the half-width 0.39, of the small basis's. The worst of the nine shapes covers 93.5% there, and 93.8% at 6M.
These are the geometric means over the shapes, on a 20% risk with six modifiers and 40 sites (`python -m benchmarks.fourier`):

| Rows | Error: features, small basis | Median half-width: features, small basis | Mean coverage |
|---|---|---|---|
| 60M | 0.0022, 0.0045 | 0.0048, 0.0123 | 98% |
| 6M | 0.0036, 0.0056 | 0.0080, 0.0130 | 98% |

## Curves along one modifier

A result's plots are part of the estimate, so they need exact arithmetic, and the made-up patients would cost the combiner some 100 GFLOP of that.
But the mean effect at one modifier's value needs only the features that read it alone, and their Gram matrix is a sum over its histogram. So each
curve is a regression on about 30 features, averaged over 27 spectra. Four curves take about 25 ms on a busy machine.

With the jump's variance read at the point alone, nine shapes at 60M rows had an error of 4.3 against the small basis's 6.7, and a half-width of 6.6
against 122. But steps covered 89%, since a second difference is nil at the jump itself. With the next cells' added, and the 2% of roughness, four shapes
at 6M rows covered 97%, and steps too, at a half-width of 14 to 32.

Not measured: sites whose effects differ in their fine detail. A site's interval assumes that they do, by half of it.
