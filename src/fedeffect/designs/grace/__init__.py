"""A grace period, by cloning, censoring and weighting."""
