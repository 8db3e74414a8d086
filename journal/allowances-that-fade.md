# Allowances that fade in with the evidence

Two allowances were all or nothing, and each made an interval about four times as wide when noise took a count over its threshold. The plasmode worlds of `benchmarks/accuracy/plasmode` showed both.
Every rule below was applied to the same summaries. A cell gives the coverage in percent, and the mean width over a pooled analysis's. The rules were chosen on these draws.

## Patients who are barred from an arm

A tail of the propensity counted as barred if its arm held under three deviations of the noise, and it held 0.7 of the next wider tail. Both signs are now graded, and Manski's bound is multiplied by their product.
The count in the arm also uses the wider tails, which count the same patients with noise of their own.

| 84 draws each | 0.6.0 | No allowance | Graded, on one count | **Graded, on all counts** |
|---|---|---|---|---|
| A smooth, steep propensity, in 1,500 rows | 95, 1.27 | 93, 0.80 | 95, 1.16 | 95, 1.00 |
| A flag under which 4% are treated, in 2,000 rows | 99, 2.34 | 92, 0.94 | 99, 1.86 | 98, 1.54 |
| Rotterdam, the effect on the treated | 90, 2.21 | 89, 1.29 | 92, 2.11 | 93, 2.09 |
| True bars in 600 rows: coverage | 94 | 46 | 93 | 93 |
| In 1,800 rows | 96 | 14 | 95 | 94 |
| In 7,500 rows (56 draws) | 100 | 14 | 100 | 100 |

The third column also has a steeper grade for the shape, from 0.65 to 0.75, where the last has 0.65 to 0.8.

**Rotterdam is hardly narrowed, and I had expected that it would be.** In the wide draws the model finds about 165 of the 339 treated patients, with 0 to 6 controls among them. Noise of 4 cannot tell that from none,
and true bars in 600 rows look just the same. So any rule that narrows one loses the other. The pooled interval is narrow there because it trusts its outcome model. What still varies between draws is whether the model finds those patients.

Where practices choose the treatment, a tail of 100 to 400 patients is one to four choices, and was taken for a bar in nearly every draw. So the bound also fades in from 4 independent choices to 10, by the treatment's design effect.
That mends `test_a_practices_own_covariates_do_not_destroy_overlap`, which failed in about half of the draws of noise, in 0.6.0 too.

Not built: a sum of the predicted outcomes in each tail would make the bound one-sided where they are near 0 or 1, and about a third narrower.

## Values that the default bounds cut

Once about 21 patients seemed cut, each was put a whole width of the bounds beyond them. In NHEFS they lie a ninth of a width beyond. There is now a bin for an eighth of a width to one width, so the rest count at an eighth.
That count fades in from 10 patients to 21, and a bin that continues the tail from 10 to 16. A far bin with no tail before it keeps its threshold: it takes over 20 real patients, and any share of its allowance would be vast.

The allowance for the few whom noise hides widened both ends. One proposal kept it only at the end away from zero, which is wrong if a treatment raises the tail and lowers the mean.
The arms' variances say which arm has the tail, since a patient who is cut still counts at the bound.

| 120 draws, or 84 for NHEFS and 400 for the last | Pooled coverage | 0.6.0 | None | By the variances | **And only beyond their noise** |
|---|--:|---|---|---|---|
| NHEFS | 96 | 99, 1.16 | 96, 1.05 | 99, 1.13 | 99, 1.14 |
| Log-normal 1 | 99 | 99, 1.42 | 98, 1.09 | 99, 1.32 | 99, 1.39 |
| Log-normal 1.5, 20,000 rows | 92 | 96, 1.32 | 92, 0.96 | 93, 1.18 | 96, 1.25 |
| A longer tail and a lower mean if treated | 96 | 97, 1.19 | 88, 0.85 | 96, 1.04 | 96, 1.09 |
| The same in 20,000 rows | 92 | 92, 1.24 | 84, 0.91 | 92, 1.09 | 92, 1.12 |
| A shorter tail and a higher mean | 98 | 96, 1.29 | 91, 0.89 | 96, 1.10 | 96, 1.17 |
| Student's t on 3 degrees | 91 | 95, 1.40 | 91, 0.99 | 94, 1.24 | 95, 1.29 |
| `costs` of `test_coverage.py` | 91 | 94, 0.74 | 85, 0.57 | 89, 0.69 | 94, 0.73 |

In a small study the variances are mostly noise, and the fourth rule lost five points there. So coverage came first, and a light tail's interval stays up to 1.4 times the pooled one. Declared bounds remove the allowance.
If 0.5% of the treated have twenty times the usual cost, every rule covers about half of the time. Those eight patients cannot be both counted and hidden, and the result names its bounds.

**Tests.** `test_positivity.py` and `test_cut_outcomes.py`, in `tests/estimation/combining`.
