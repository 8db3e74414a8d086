"""A site's additive sums for the Score round. Start at `site_sums.score_vectors`."""
