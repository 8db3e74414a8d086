"""Studies that define their own cohort over OMOP tables."""
