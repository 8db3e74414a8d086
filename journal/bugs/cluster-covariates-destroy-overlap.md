# A practice's own numbers destroyed overlap

**Found by** the list of known bugs (`cluster_covariates_destroy_overlap`, P41).

**How it showed.** Sixty practices each chose one arm. With their deprivation and size as covariates, the interval was -0.78 to 0.81.

**Cause.** The learner took a practice's hundred rows for a hundred independent ones. Steps and waves in those two numbers told the practices apart, and so predicted treatment perfectly.

**Fix.** In the Profile round, a site says by how many doublings clusters inflate the variance of treatment, for each number that varies mostly between clusters. That design effect multiplies a term's cost.
It divides the variances of a site's own slopes, and the frequencies that the weights balance. A site's own search leaves such numbers out.

**Trials.** These are median widths of 20 draws, all of which covered. Without the two covariates, the first is 0.076.

| Practices | 0.5.0 | With the costs and slopes | And the waves |
|---|--:|--:|--:|
| 60 | 1.53 | 0.137 | 0.130 |
| 600 | 1.49 | 0.025 | 0.026 |
| 600, confounded by deprivation's square | 1.48 | 0.033 | 0.029 |

The test still failed after that. Each site's own multiple of the shared predictor was fitted to its ten or twenty practices, and one doubled it. It now has the design effect too. The script needed the doublings rounded up, and not down.

I first applied all this wherever treatment had any design effect. Where practices only leaned towards an arm, one world became 10% wider: telling such practices apart adjusts for them. So it applies only where clusters mostly decide.

**Not covered.** Many flags or categories of a practice can still tell practices apart.

**Test.** `test_a_practices_own_covariates_do_not_destroy_overlap`.
