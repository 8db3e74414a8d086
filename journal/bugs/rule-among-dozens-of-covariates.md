# A rule at tiny sites was missed among dozens of covariates

**Found by** the model tester who found [both ends of a covariate](u-shaped-confounder-at-small-sites.md). Its fixer then found that no large site is needed.

**How it showed.** With 44 covariates and 60 sites of 200 rows beside large ones, a rule of two parts was missed in 3 of 3 draws, with no warning.

**Cause.** A site sends a third as many sums as it has rows. With too little room for twice the linear terms, the pooled search was skipped. The sites' own main effects shared one tight prior.
The residual test took the linear terms for fitted, and left them out.

**Fix.** A narrow search screens the linear terms and curves over up to five rounds, and then allows only for the clearest. Each site fits what it finds, as in that other entry.
At a site with under four patients for each column, the residual test has a slope and a curve in each.

The figures before are of 3 draws, and those after of 5 new ones. Bias is in the oracle's standard errors (SE), and width is over its width.

| Small sites, with 44 covariates | Bias before | After | Covered before | After | Width before | After |
|---|--:|--:|--:|--:|--:|--:|
| 60 of 200, beside large ones | 5.8 | 1.0 | 0 | 5 | 2.0 | 2.4 |
| 40 of 500, beside large ones | 3.2 | 0.7 | 3 | 5 | 2.6 | 2.0 |
| 150 of 100, beside large ones | 7.9 | 2.9 | 0 | 5 | 2.3 | 2.9 |
| 60 of 100, alone | 6.9 | 2.4 | 2 | 5 | 3.9 | 4.5 |

**What failed.**

- The new residual test alone. At 150 sites of 100 rows it took the width from 2.3 to 3.1, and all three draws still missed. It stays for sites that cannot search at all.
- With no pooled propensity, a site of 100 rows took its study for a trial, and allowed for nothing. A term found in both models now settles that.

**Test.** `test_outweighed_sites.py::test_tiny_sites_find_a_rule_among_dozens_of_covariates`.

**Cost.** About four rounds more than the pooled search's six. These studies took 1.3 to 1.6 times the processor time.

**Open.** With 80 covariates, sites of 100 rows cannot search. The rule then left 3.7 SE, and 4 of 5 draws were covered: the expected failure in the same file.
