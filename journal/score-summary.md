# What a site may say in its Score summary

[Noise](noise.md) supersedes the tests of leverage, of pairs of flags and of numbers, and the layout of an effect.

## The problem

The summary must have one size at every site, and hold no sum over fewer than 11 patients, directly or by
subtraction. It must also let a site with 11 patients an arm contribute: in the International Stroke Trial
(Sandercock and others, doi:10.7488/ds/104), 19 of 36 countries have under 200 rows.

## One shape for every estimand

Each estimand is a ratio of sums, sum G / sum w. The weight is 1, a subgroup's flag, the treatment, or (T - e)^2.
So an effect is one row of 18 numbers, and the clustered variance, its floor and its degrees of freedom are written
once. Subgroups, negative controls and survival curves added no code to the reader.

The alternative was one Gram matrix of nine scores. It has 45 entries that go together or not at all, and a 22-row
site may release 7 in a vector. Separate parts can be withheld one at a time. With them, 32 countries contribute.

## Overlapping subgroups

Each of "under 50", "50 to 79" and "over 80" is large, and together they isolate the 80-year-olds. Deciding whether
any combination of flags isolates a few patients is the sparsest-vector problem, which is NP-hard.
`journal/paths/subgroup_rules.py` tries four rules on ten ordinary subgroups, and on four bands that omit one patient.

| Rule | Kept of 10, in an arm of 100 | 300 | 1,000 | 10,000 | Isolates the patient |
|---|---|---|---|---|---|
| Each flag and its complement | 9.1 | 10 | 10 | 10 | always |
| Every pair's four cells | 2.0 | 5.4 | 9.7 | 10 | always |
| Every pattern of flags has 11 patients | 2.0 | 4.0 | 5.0 | 6.2 | never |
| **Leverage** | 5.0 | 10 | 10 | 10 | never |

If a combination of flags is zero outside a set of patients, their leverages add up to at least 1. So it is enough that
the ten largest add up to less. That holds under any weights, so patterns with 11 patients get a huge weight, which
leaves leverage only where a small set could be isolated. A property test checks it against every subset.

I had expected to check pairs. That is both stricter on ordinary studies and unsafe. Pairs are still needed for the
basis, whose Gram matrix holds each pair's count outright.

## A flag that fails

| Option | Trouble |
|---|---|
| Zero its row and column | The site's other terms absorb the flag, and the combiner needs a likelihood for each pattern of gaps |
| Move the few patients into the majority | The basis's sum then differs from the subgroup's by exactly those patients |
| **Replace it by its rounded mean at the site** | None found: the sums stay complete, and the site's mix is still transported |

These were reasoned through, not measured.

## A number can isolate a patient too

The leverage test saw only flags. A later test took `stents`, which was 1 or 2 but 5 for one patient, with the subgroup
`stents >= 2`. The number less a constant and the flag was zero for everyone else, and gave that patient's outcome
exactly. Cosines, a square, or a product with a flag (a dose that one non-user has) do the same with no subgroup.

| Option | Trouble |
|---|---|
| Pool rare values into a neighbour | Misses a number with no rare value that differs from a flag in one patient |
| The leverage bound on every term | Ten average leverages reach 1 once an arm has under 10q patients, so small sites would lose age |
| **Search for an isolating combination, and level the number in it** | Not a proof |

The first two were reasoned through, not measured. The search sets aside the patient with most leverage, up to 55
times. A leverage of 1 yields a combination, whose patients are then counted. It found 479 of 480 planted sets of 1 to
10 patients, among 30 to 3,000 rows and 3 to 40 heavy-tailed terms. The first 1,024 rows usually clear a site, so it
took 0.012 s at 500,000 rows and 30 terms.

Any r terms can be made zero at r - 1 points, so a very small arm always has such a combination. My first rule, that it
be zero on 2r patients, cost one country of the stroke trial its age term through ties. Asking for r distinct points
cost up to two. It now must be zero at 2r points, or at points with three patients each on average. No country then
loses a term, with age alone or with blood pressure, delay, sex and a subgroup.

## Diagnostics are rounded, not tested

Balance has a sum for each of up to 2,000 flags, so the leverage test would cost a Gram matrix. Counts and differences
are rounded to what 11 patients could move them. For a count over 11 that error is under the sampling error.
The first attrition step is rounded too: with the cohort's exact size it gave the table's, and then any study could
count the few patients that another had masked.

## Exact sums without a range

Fixed point needs a largest value, and costs have none. Clipping would bias the very outcomes that need care. So a row
of sums whose values are too large for one exact BLAS product is split into digits, and blocks are added as Python
integers. An outcome of 1e15 among others near 10 comes through whole. Ordinary blocks need one product.

## What the pass costs

With the models' predictions stubbed out, on 2M rows of 50 covariates and 10 subgroups, on a machine so busy that only
ratios within one run can be trusted:

| Change | Before | After |
|---|---|---|
| Thin products in stretches of 512 rows, where BLAS skips its packing | 23 and 27 ns a row | 8 and 11 |
| The Gram matrix as two bytes a value, in the integer kernel | 23% of the pass in products | 13% |
| The variance's shape from the first 524,288 rows | A second Gram matrix over every row | A fixed cost |

Blocks of 8,192 rows fit the cache better than 32,768, but two threads then fought over the interpreter's lock and were
slower than one. The pass now has no single hot spot, and its sums were [later compiled](native-kernels.md).

Whole studies of one site, in one process with two threads, on that table repeated to 8M rows and already ingested:

| Study | Seconds | Core-seconds | Peak memory |
|---|---|---|---|
| The main job | 16 | 26 | 330 MiB |
| Ten negative controls | 23 | 37 | 359 MiB |
| Survival, with a competing event | 28 | 48 | 360 MiB |
| 1,000 covariates (another table) | 44 | 68 | 557 MiB |

The last took 52 s while each read mapped its chunk afresh, and so faulted in pages for a thousand columns.

## Agreement

| 20,000 rows, three sites | Federated | DoubleML on the pooled rows |
|---|---|---|
| Continuous: effect (SE) | 1.860 (0.0308) | 1.858 (0.0307) |
| On the treated | 2.008 (0.0326) | 2.006 (0.0317) |
| Bounds at a strength of 0.03 | 1.729 to 1.991 | 1.726 to 1.989 |
| Robustness value | 0.348 | 0.348 |
| Binary: effect | -0.1184 (0.0057) | -0.1185 (0.0057) |
| On the treated | -0.1369 (0.0067) | -0.1370 (0.0066) |
| Bounds | -0.1444 to -0.0924 | -0.1445 to -0.0925 |

The rows are those of `tests/worlds/wards.py`, and DoubleML had the true model's form.

## What is not protected

An arm's event total can be derived however small it is, since withholding it would select sites by their outcomes.
So can the events between two points of a survival curve. An extreme outcome is blurred: see [one-patient](one-patient.md).
Cosines of a modifier with few distinct values could count its rare values, so such a modifier gets none.
A combination of basis terms can be nearly, but not exactly, zero for all but an outlier. Products of two terms
in the Gram matrix, other than a number's square and pairs of flags, are not searched, and may count a rare value.
