"""Fitting the nuisance models at a site: its share of the pooled fit, and its own cross-fitted correction."""
