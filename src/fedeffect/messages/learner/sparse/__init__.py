"""The sparse stage: models of treatment and censoring on every common code in the patients' histories."""
