"""Whole studies of OMOP tables, against the truth and a pooled large-scale propensity analysis."""
