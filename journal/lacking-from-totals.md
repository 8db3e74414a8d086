# Sites that lack a covariate, in an estimate from totals

## The problem

At first every figure spanned the one from the sites that have all the covariates. That had three faults. Those sites have
other patients, so arms and curves were widened by a difference that is no bias. A covariate that confounds nothing cost as
much as one that does. And a lacking site's own intervals allowed for nothing: in the outside case
`lacking_site_has_other_mix` one was 17 standard errors out.

## The rule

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

## Not built

- **The difference net of the patients' mix.** The shared models see a lacking site's blanks, so what they expect there
  may hold the very bias.
- **An allowance of the difference alone,** without the measuring sites' larger error. By a normal approximation it misses
  about 8% of the time where 30% of rows lack a strong confounder, and 20% where three quarters do.
- **Measuring sites for each covariate.** Totals are opened in batches by standing, so there is one set of them. Where most
  sites each lack another lab, as in `labs_never_ordered`, the interval stays wide until the dictionary says why.
