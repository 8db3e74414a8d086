"""The sparse stage: a propensity model on every common code in the patients' histories."""
