"""A study's rows at one site, in the one form that the learner and the scores read. Start at `rows.Cohort`.

Only a hospital's own node runs this.
"""
