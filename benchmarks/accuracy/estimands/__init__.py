"""Every measure of a survival study, for each estimand and time at risk, beside a pooled analysis."""
