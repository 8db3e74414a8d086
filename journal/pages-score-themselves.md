# Each page is scored by its own fit

## The problem

A large site fitted every page of 262,144 rows, averaged the fits, and then read all the rows again to score them. So it decoded each row twice, made its 364 terms eight times, and its 512 sines twice.
At 2M rows the fit took 2.3 µs a row and the pass 3.0. The pages were fitted one after another, in calls of 4,096 rows, so four threads were no quicker than one.

## Options

| Option | Verdict |
|---|---|
| Keep the mean of the fits, and store each row's predictors and sines for the pass | Not built. It has the same bits, but 72 bytes a row must go to disk, and no row can be scored until the last page is fitted. By the kernels' times it would cost 3.1 µs a row |
| Fit the first page only, and balance the others | Not built. [That fit's chance error reaches every row](fits-in-pages.md), and a hazard ratio has no outcome model to take it out |
| Later pages of 65,536 rows, with one Newton step | Not built. The prior must then be scaled to match the mean of the fits, and one step on a rare term can overshoot |
| **Each page is fitted and scored while it is in memory** | Chosen. It is what a network of such sites does already |

A later page starts Newton's method from the first page's effects and curvature, and stops once a step promises a chi-squared under 2. That step is still taken. Its coarse effects, which only the evidence of bias reads, move as its fine ones did.
One pass over the terms gives all the functions of them that the fit, the balancing and the scores need. A thread takes a whole page, and the site runs only as many as its memory has room for.
A site of one page gives the same bits as before.

At 2M rows the Score fell from 10.8–12.9 core-s to 8.8, and to 6.4 with the warm start and smaller changes. [The fused kernels](fused-rows.md) came with it, and that note has the figures at 8M rows.

## Accuracy

The risk is a bias of the order of columns over a page's rows, which more pages do not average away. So these paired draws have pages of 16,000 rows, a sixteenth of the real size, at one site of 320,000.
They are from [`pages_score_themselves.py`](paths/pages_score_themselves.py). Errors are in the earlier standard errors.

| | Draws | Error, before and after | Cover | Width, after over before | Mean move | Its deviation |
|---|--:|---|---|--:|--:|--:|
| Meridian | 16 | 0.88, 0.86 | 15, 15 | 0.990 | 0.03 | 0.16 |
| A risk difference under informative loss | 30 | 0.73, 0.74 | 30, 30 | 1.000 | 0.10 | 0.23 |
| Its hazard ratio | 30 | 0.76, 0.73 | 30, 30 | 1.000 | 0.03 | 0.33 |
| A secondary outcome | 30 | 0.91, 1.04 | 29, 28 | 1.006 | 0.17 | 0.76 |
| The same, with no privacy noise | 30 | 0.90, 0.90 | 30, 30 | 1.000 | 0.00 | 0.02 |

The fourth row looked worse, so the fifth was run. Other sums draw other noise, and that is all of the move.
