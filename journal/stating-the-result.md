# Stating a result that the data cannot settle

## Bias or a true difference

In the prototype, a largest site biased by 0.02 and one that truly differs by 0.02 gave identical data. Face value was
wrong by 0.0029 in the first world and the consensus by 0.0029 in the second, each with 0% coverage; the span of their
intervals covered 100% and 97%. So the headline is a policy, not a finding: lead with the consensus only when the odd
sites are few, and always span both.

The prototype's margin for "materially different" was 0.003 in the outcome's units, which means nothing for costs or
kilograms. Ours is 0.003 standard deviations of the *median* site's scores. The pooled standard deviation would let one
site that reports in the wrong units set the scale by which it is judged.

For ratios and other populations we do not replace a discordant site, but leave it out of the estimate and keep it in
the span. Replacing needs a model of the baseline risk across sites, which a miscoded outcome would break.

## An interval for one hospital

The posterior interval covers on average, but the prototype's covered a lone site that differed by one or two standard
errors only 10-23% of the time. Robust empirical-Bayes intervals reached 24%. An interval about the site's own mean,
with its error spent unevenly towards the others' prediction, is exact for any truth at 0.87 of the plain width.

That interval need not contain the borrowed estimate, which would baffle a reader. We publish its span with the
posterior interval, at 0.93 to 1.03 of the plain width. It over-covers when sites agree.

## Absent sites

The prototype's range, from the least to the greatest present site, covered 88-100% when only absent sites' sizes were
known, and 100% when their patient mix was. We cannot count on the mix: an absent site may never have answered at all.
So the range is wider, and takes the larger of a prediction interval across sites and one standard deviation of the
effect across patients. The second matters when the present sites happen to be alike and the absent ones are the
referral centres. No range survives absent sites that are unlike all present ones (0-70% in the prototype), so each
result states its assumption in numbers.

## Bias allowances

We first added the allowance to each side in full. That pays twice for a small one, since a bias cannot push both ways.
The folded normal's quantile is exact for any bias up to the allowance, and a one-line formula stays within 2% above it.

## Bundles

A bundle is a zip, so that an auditor can open it with anything. Hashes chain from the digest to the request and each
summary. Those leave the archive's own headers and the labels unchecked, so a flipped byte could pass; the archive's
comment therefore holds a hash of all that precedes it. Repacking and comparing bytes would have tied audits to one
version of zlib.

A million transfer weights at full precision would make a 1,000-site estimate about 20 MB. Rounding each entry would
break the rows' sums, so we round running sums instead, to five decimals beyond 200 sites.
