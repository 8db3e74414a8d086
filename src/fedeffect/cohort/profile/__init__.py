"""Describing a table or a cohort: the standing profile that a site registers, and the Profile round."""
