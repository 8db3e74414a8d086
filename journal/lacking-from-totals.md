# Sites that lack a covariate, in an estimate from totals

## The problem

At first every figure spanned the one from the sites that have all the covariates. That had three faults. Those sites have
other patients, so arms and curves were widened by a difference that is no bias. A covariate that confounds nothing cost as
much as one that does. And a lacking site's own intervals allowed for nothing: in the outside case
`lacking_site_has_other_mix` one was 17 standard errors out.

## The second rule: reach the measuring sites' interval

For each measure, the difference between the arms gets allowances that take its interval as far as the measuring sites'.
Arms, curves and ratios take the same allowances, as they take any other. A lacking site's own effect is treated alike.

Nothing is allowed if the measuring sites' arms are within 3 standard errors in every lacked covariate, and their effect is
within 2.5 of the whole's. The second test is for a covariate that confounds only in a subgroup, or by its square. Nor is
anything allowed for a column that the dictionary says a site never measures. Curves by modifier and profiles still span.

Eight sites whose mean ages vary by 8 years, a binary outcome, and 20 draws. Each cell has spanning, and then this rule.

| Lacked | Sites that lack it; rows a site | Covers | Width | An arm's width | A lacking site's own covers |
|---|---|---|---|---|---|
| Sodium, which confounds nothing | 4; 4,000 | 20, 20 | 0.028, 0.019 | 0.031, 0.015 | 20, 20 |
| Diabetes | 4; 4,000 | 20, 20 | 0.028, 0.026 | 0.032, 0.023 | 20, 20 |
| Diabetes | 6; 500 | 19, 19 | 0.117, 0.087 | 0.090, 0.076 | 19, 20 |
| Age | 2; 1,000 | 20, 20 | 0.048, 0.046 | 0.039, 0.037 | 17, 20 |
| Age | 4; 4,000 | 20, 20 | 0.033, 0.032 | 0.032, 0.028 | 14, 17 |

The last cell falls short. The likely cause is that a site's true effect differs from the measuring sites', so that
reaching theirs is not always enough.

## The present rule: weigh three hypotheses

The second rule left a shown bias in the estimate, and paid in full for a lab that guided nobody. Its gap also held the patients' mix, which does not shrink with the rows.
Now the bias is nothing, about what is foreseen, or anything, and the gap gives their probabilities. `docs/transfer.md` has the steps.

**Foreseeing the bias.** 0.4.0 had each donor site swap the column between patients. That needs the gaps to be known beforehand, and more sums to leave the site.
The pooled curvature would allow for correlated covariates, but is not in the Score request. Made-up patients with independent covariates need nothing new, and serve a late site too.
They foresaw 0.067 to 0.083 where a close proxy left a true bias of 0.03. So the prior is centred on 0.7 of the figure, which is a judgement.

In a normal model, with a third of the rows lacking, the second rule is always 1.19 times as wide. This one is 1.01 to 1.14 times if there is no bias. It covers in 93% or more
for any bias up to twice the foreseen one. A prior half as wide covered in 88%.

`benchmarks.accuracy.hospitals`, 40 draws from seed 9050, on which the rule was tuned. Each cell has coverage in percent, and width over the oracle's.

| Rule | `never-ordered` | `left-out` | `left-out-proxy` | `left-out-mostly` |
|---|---|---|---|---|
| No allowance | 98, 1.08 | 5, 1.07 | 85, 1.06 | 18, 1.06 |
| In full from a probability of 0.25, and for all of the mix | 98, 1.37 | 100, 1.41 | 98, 1.59 | 98, 2.70 |
| That, with no spread between sites | 98, 1.31 | 100, 1.37 | 98, 1.50 | 95, 2.51 |
| That, with none of the mix | 98, 1.25 | 100, 1.41 | 98, 1.48 | 98, 2.49 |
| That, in full from 0.5 | 98, 1.20 | 100, 1.41 | 98, 1.46 | 95, 2.49 |
| **In full from 0.35, and for the mix up to twice the gap** | 98, 1.23 | 100, 1.41 | 98, 1.51 | 95, 2.59 |

**A wrong guess:** I took the shared models' expected effect for a safe measure of the mix. They learn the bias, as a product of the arm, a blank and a flag: two thirds of it, in one test.
So the gap net of the mix decides whether there is a bias, and the allowance adds back what may have been learned.

**Moving the estimate** would centre it, but each subgroup and outcome would need a figure of its own, and the headline must be `face_value`. Sites are set aside instead. With a strong confounder left out for
a third of the patients, that happened in 85 of 100 new draws, and the interval covered in 97. Lowering the bar for a likely bias from 6 standard errors to 3 gained little: it was 80 to 82% on other seeds.
Where the lab was never ordered, 0.1% of sites were left out.

Of three OMOP sites, one barred diabetes and had no measurements. With 5,000 patients a site it was set aside in 22 of 30 draws, the mean error was 0.06 standard errors, and 28 covered. With 30,000 it was set aside in 6 of 6.
