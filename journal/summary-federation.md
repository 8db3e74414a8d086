# Why sites send fixed-size summaries

## The problem

Forty hospitals hold 60M rows, from 20,000 to 8M each, and no record may leave. Several are slow or offline at any
time. An estimate has to be recomputable, bit for bit, years later and without the hospitals.

Summary federation was a premise of the project, not the winner of a contest. This entry records what it was weighed
against, and what turned out to be hard once it was chosen.

## The options

| Option | What leaves a site | Evidence | Verdict |
|---|---|---|---|
| Pool the rows | Records | | Not allowed |
| Send row-level scores, risk sets or kernel matrices | Something for each patient | FedCI's n-by-n kernel is quadratic in memory and cubic in time (read, not run) | Grows with rows, so it is a record by another name |
| Each site alone, then a meta-analysis | One estimate | On a 60M-row test network, DoubleML with LightGBM missed by 7.5 standard errors, and 3 of 10 subgroup intervals covered. Random effects left small sites with at least 0.94 of their error alone | Cheap and robust to outages, but every site repeats the same model bias. Kept as the benchmark's peer |
| Gradient descent over the network | A gradient, thousands of times | CausalRFF takes 30,000 rounds, at 27 MB a site and round with 40 sites | Each round waits for the slowest hospital, and nobody could review the releases |
| Secure aggregation or encrypted computation | Masked sums | Not built or measured | Hides each site's part, which site effects, the detection of a corrupt site and the audit all need |
| **Sums over shared features, in a few rounds** | Vectors and matrices whose shapes the request fixes | Below | Chosen |

A doubly robust estimate is a mean of scores, and a Newton step needs only a gradient and a curvature. All three are
sums over rows. That one fact gives the rest:

- A site streams its table in blocks, so memory does not grow with rows.
- Integer sums do not depend on order, so threads, chunks and arrival order cannot change the result.
- The estimate is a pure function of one request and its summaries. Storing those is the audit, and a late site
  makes a new version without anyone else working again.
- A hospital can check the shape of a release before it leaves, because the request fixes it.

Fixed size is not privacy. A 4,000-square matrix holds more numbers than a small hospital's table, and a sum over one
patient is that patient. So sites also limit cell sizes and entries a row. We claim no differential privacy.

## The bottlenecks that we found

Figures are from the prototypes.

| Bottleneck | How we knew | Answer |
|---|---|---|
| Model bias | At 60M rows the standard error is 0.0001. In harsh worlds, 4,000 plain Fourier features left a bias of 84 standard errors; learned features left about 3 (from 1 to 11) | Learn which features to share, and widen the interval for what remains |
| Curvature | One 4,000-square matrix over 8M rows costs as much as 30 gradient passes: 23 minutes in float64 on two cores (extrapolated from 65,536 rows), and 64 MB to send | Exact gradients, with curvature from a subsample and from large sites only |
| Drift | One Cholesky factorisation gave five different results in six settings of threads and CPU. `exp` and `cos` vary too | Integer features and sums; our own fixed-order solves |
| Heterogeneity | Against a small site's error alone: pooling up to 8 times, random effects 0.94 or more, a hierarchical model of effect functions 0.15 where sites agree and 0.6 to 0.9 where they differ | That model, with a vote for each site and not for each row |

## First guesses that were wrong

1. **That curvature was the main limit, and unlearned features would do.** It looked that way from the existing
   tools, which run out of memory. But subsampling tames curvature, and nothing cheap tames a bias of 84 standard
   errors. Bias grows, in standard errors, with the very rows that were meant to help.
2. **That sites could average their own fits.** It would have saved the fitting rounds. The prototypes needed pooled
   gradients for the shared models, and then a local correction.
3. **That pairwise discrepancy weights would borrow well.** They are the natural reading of "transfer factors". The
   hierarchical model replaced them, and the transfer matrix is now read off it.
4. **That rejoining etcd as a learner was the simplest safe recovery** for a coordinator that has lost its disk. The
   ledger's entries tell what took its place.

## What it costs

Sites must agree on one encoding and one feature map before fitting, which takes rounds, and rounds are dear when
sites are flaky. Only models that can be fitted from sums are open to us, so boosted trees are not. And a new
question, even a new subgroup, means going back to the hospitals.
