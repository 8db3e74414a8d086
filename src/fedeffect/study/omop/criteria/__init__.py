"""The algebra of episodes, which serves both the keys of a concept set and ATLAS cohort definitions."""
