"""Random Fourier features: sines of weighted sums of columns. journal/pooled-learner.md has the trials."""

USUAL_FEATURES = 1024
