"""Compiles a study's cohort from a hospital's tables in the OMOP common data model."""
