"""Prior variances for a study's many flags, of which few matter.

One ridge penalty for them all shrinks the few that confound as hard as the rest. It does so in both models,
and the product of the two errors is a bias. So the flags get a spike-and-slab prior, whose share and variance
are fitted by EM.

Constants that name no source are judgements, with no recorded tuning.
"""

MANY_FLAGS = 100  # from this many indicators, they get this prior
