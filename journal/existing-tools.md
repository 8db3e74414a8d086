# What limits the existing tools

Before building, we ran the two nearest open projects and the single-machine method that networks use today. The
question was whether one of them could be patched to serve 40 hospitals and 60M rows. None can, and the reasons
set our design. We took no code from them; neither project has a licence file.

Timings are single runs on two cores of an AMD EPYC machine, and repeats differed by up to a tenth. Anything
extrapolated is called so.

## federated-causal-inference (Xiong and others, commit 794da5c)

It is R code for main-effects logistic models, combined over sites in one process.

### The first limit is a diagonal matrix

To weight rows, it builds an n-by-n diagonal matrix and multiplies by it, in seven places. Memory is about 8n²
bytes. Replacing those lines with row scaling leaves the estimates the same to 15 digits, and shows what is behind.

| Version of `poolAIPW`, one site, 50 covariates | Rows | Seconds | Peak GiB |
|---|---|---|---|
| As published | 10,000 | 9.1 | 1.2 |
| | 55,000 | 243 | 23.5 |
| | 57,000 | fails under a 24 GiB cap | |
| Rows scaled | 10,000 | 1.5 | 0.4 |
| | 1M | 60 | 7.3 |
| | 3M | 172 | 22.9 |
| | 4M | fails under a 24 GiB cap | |
| Rows scaled, and a bare GLM in place of the `survey` package | 1M | 25 | 5.4 |

### The second is that nothing streams

We expected the diagonal to be the whole story. Removing it buys a factor of 60 in rows, and then the fit holds
about 7.5 KB a row, 19 times the table. Our largest site has 8M rows, and its matrix of 4,000 features would take
256 GB. No patch helps there: the fit has to become sums over blocks of rows.

### The third is statistical, and would remain with unlimited memory

Two sites of 5,000 rows, 100 draws each:

| World | Truth | Shared models, inverse-variance weights | Each site alone, weighted by rows |
|---|---|---|---|
| Like sites, right model | -0.060 | -0.060, covers 93% | -0.060, covers 93% |
| One covariate shifted by 3 SD at one site | -0.089 | -0.059, covers 0% | -0.090, covers 94% |
| A confounding interaction left out | -0.065 | -0.004, covers 0% | -0.004, covers 0% |

The analyst has to declare in advance which coefficients differ between sites, and gets no warning for choosing
wrongly. There is no cross-fitting, no subgroup or conditional effect, and no borrowing between the two extremes.
Nor is there any networking: the pooling functions take every site's rows as arguments.

We also reproduced four bugs. Each names a kind of fault to test for:

| Fault | What it asks of us |
|---|---|
| The effect on the treated is not divided by the treated share (-0.033 for a true -0.060) | Check every estimand against a known truth |
| A standard error depends on the order of the sites | The digest must not depend on arrival order |
| A covariate that is all zero at one site stops the analysis | A level or lab may be missing at a site |
| The option for known propensities raises an argument error | Few options, all exercised |

## CausalRFF (Vo and others, commit 1b007db)

It has the two ideas that we wanted: random Fourier features shared by all sites, and learned weights with which
one site borrows from another. The way it fits them is what fails.

| Limit | Evidence | What we do |
|---|---|---|
| Rounds | Full-batch Adam for a fixed 30,000 rounds, with no stopping rule. After 100 rounds a model, the error was 4.06 on an effect of 3.99 | A few Newton steps, since each round waits on flaky hospitals |
| Traffic | Each site sends the gradient of every site's block: 27.3 MB a round at 40 sites, or 273 GB over 10,000 rounds (extrapolated) | A summary's size is set by the request, whatever the number of sites |
| Time | 10.6 s a round for one 20,000-row site with 4,000 features, or 29 hours (extrapolated). The length scale is learned, so features are recomputed each round | Fix the map, then fit |
| Borrowing | One symmetric factor a pair, fitted on training loss, blind to site size. On IHDP nearly all ended between 0.76 and 1. In its own published table, the error of the average rises from 0.5 to 1.4 as unlike sites are added | A hierarchical model in which sampling noise decides how far to borrow |
| Inference | No intervals, and no doubly robust correction | Cross-fitted doubly robust scores |
| Hidden confounding | A variational autoencoder, which samples uniform noise where its loss assumes Gaussian | Proximal inference, whose assumptions can be stated |

Its accuracy does not repay the cost. On IHDP with its own split, three sites of 50 rows:

| Root PEHE | Files 1-8 | All ten |
|---|---|---|
| CausalRFF, run here, about 630 s a file | 1.30 | 3.81 |
| One ridge regression an arm, on the pooled rows | 0.91 | 2.09 |
| The true average effect, given to everyone | 1.15 | 4.41 |

The published 1.2 matches files 1-8, which its saved notebook covers; files 9 and 10 are far harder. So our
benchmark reports both means, and takes ridge as the figure to beat.

FedCI, by the same authors, was read and not run. It inverts an n-by-n kernel matrix in each of 2,000 rounds.

## DoubleML with LightGBM

This is the serious peer, and it does reach 8M rows: 535 s and 9.5 GiB with three folds. Its limit is bias. In one
world with sines and interactions, it missed the truth by 5.0 standard errors at 100,000 rows, 6.6 at 1M and 9.1 at
8M. The error shrank, but more slowly than the interval did. With 4,000 plain Fourier features in place of trees it
missed by 2 to 4.5 at up to 100,000 rows. That was one seed a size, but it was the first sign that more rows make
the problem harder: see [summary-federation.md](summary-federation.md).
