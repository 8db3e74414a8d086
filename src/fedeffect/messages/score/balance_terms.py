"""The layout of a site's checks on overlap and balance, which the request alone decides."""

BINS = 20  # of the histogram of propensity scores
