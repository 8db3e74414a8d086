# One encoding from coarse profiles

## The problem

Features are integer functions of codes, so every site must code a value alike. The prototypes cut a pooled sample
into 256 bins, which left up to 2 standard errors of bias at 60M rows, and 0.7 with 1,024. No pooled sample exists, and
a site of 300 patients can release only 27 cuts of 11 patients each.

So codes are not bins. A site sends up to 29 rounded quantiles, and a code is a 12-bit point on the broken line through
the network's. Resolution no longer depends on how much a site may say.

## Which scale

Three sites of 400 rows, four covariates that explain 94% of the outcome, 12 draws. The figure is the distance from an
oracle's estimate on the same rows, in standard errors.

| Scale | Uniform | Lognormal, acting through its log | Lognormal, acting linearly |
|---|---|---|---|
| Standardised | 0.25 | 2.45 | 3.65 |
| Normal scores | 0.25 | 0.41 | 2.61 |
| First rule: standardised unless clearly lopsided | 0.25 | 1.83 | 3.23 |
| Standardised only if nearly symmetric | 0.18 | 0.36 | 2.34 |
| **The same, and skewed columns on both scales** | 0.18 | 0.26 | 1.47 |

The models changed a little between the first three rows and the last two.

- I expected a linear scale to be right for a linear truth. It is worse, because codes end at four standard deviations
  and a lognormal does not.
- My first rule took small samples of a lognormal for symmetric: a site's outermost quantile has 11 patients beyond it,
  which hides the tail. The two mistakes cost very different amounts, so the rule now leans towards normal scores.
- Nobody can say which scale a lab acts on, so the models get both. With a milder skew (log SD 0.5) that cut the bias from
  0.32 standard errors to 0.04. It doubles the skewed columns in the search, so networks over 2M rows go without, and
  learn the shape. That limit is a judgement. The last column is still poor: its tail has no controls to learn from.

## A site in other units

This holds for covariates. Columns in other roles are [vetted](coding.md).

| Option | Result |
|---|---|
| Mix all sites' quantiles | With three sites, a third of the codes go to the wrong units |
| Leave the site out, and clip its values | The others are safe, but its own patients all get one code and are not adjusted for that column |
| **Leave it out, move its values onto the network's scale by its own median and spread, and flag it** | With the largest site's lab times 88.4, divided by 1,000 or in Fahrenheit, the estimate moves by under one standard error |

Sites vote on what is typical, not rows. The site judges itself against the request, so a late site is checked too.
The price is that a children's hospital can be taken for one that records age in other units. Its own estimate is
unharmed, but the transport of its patient mix is wrong, and the warning names it.

## Reading it back

Superseded by [a cohort made of bits](standing-encoding.md).

Later, encoded columns came to be [shared between studies](site-cost.md#work-that-is-no-longer-done), and rows that are only
scored are no longer spilled.

The cohort is encoded once and spilled: a bit for a flag, a byte for a level, two for a number. 1,000 covariates take
140 bytes a row. Only two chunks are mapped at a time, because mapped pages count as the process's memory.

My first version shortened chunks as a study got wider, to bound memory. At 1,000 covariates it then spent most of its
time opening column files. Packing each flag as it is read keeps chunks long, and cut 400,000 rows from 6.1 s to 1.7 s.
