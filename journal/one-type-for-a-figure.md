# One type for a figure

**The problem.** Six scripts showed a derived figure that had lost its allowance for bias, and one made a null effect significant. Each took a published interval, and worked from its half-width.
An interval does not say how much of it is chance, which averages away, and how much is bias, which does not. Reading every use of an interval's ends found two more: the effect of a site that is too small for its own, and `predict --site`.

**The choice.** `combining/estimate/figure.py` holds a figure as four things.

| Part | In a sum of figures | Comes from |
|---|---|---|
| The estimate | Adds | |
| The standard error at each end | In quadrature, or in full if they rest on the same patients | Sampling and noise |
| An allowance on each side | In full. A negative weight swaps the sides | Model error, subgroups' columns, lacking covariates, Manski's bounds |
| A centre for each end | In full, with its sign | The measured imbalance, a correction, and spanning other readings |

A measured bias is no allowance. It moves both ends and adds no width, and two of them can cancel. That is what lets calibration take the controls' imbalance from the outcome's.
An interval is made last, and only monotone maps are applied to it afterwards.

## What it costs

Mean widths over those of 0.7.0, in 36 sound studies of five hospitals and 14,300 patients, with binary, continuous and timed outcomes.

| Figure | Ratio |
|---|---|
| Headline, risk ratio, secondary outcomes, equal hospitals, sites' effects | 1.00 |
| Hazard ratio, curves, restricted mean, borrowed effects | 0.99 to 1.00 |
| Subgroups | 1.01 |
| Contrasts | 1.00 to 1.02 |
| Calibrated effect | 0.98 |

## Options that lost

These were settled by working them through, and were not built.

| Option | Why not |
|---|---|
| Keep intervals, and derive each side from its own reach | The reach still mixes chance with bias. Over six hospitals a shared allowance would shrink by the root of six, as before |
| Divide a contrast's allowance by the share of the rest, as its error is | With nine tenths in the subgroup, an ordinary allowance of 0.3 standard errors becomes as large as the contrast's error. The rest would get far more than they do as a subgroup of their own. They get the whole's allowance, or what the subgroup leaves of it if that is more |
| Send each site's imbalance, for its ratios | It is one more open sum to charge. The site's curve and its adjusted risks already differ by it |
| Give each site's ratios the network's imbalance | Sites differ in how strongly they select. It remains the prior, for a site whose own gap is noise |
