"""Matching and stratification on the propensity score, within each site."""
