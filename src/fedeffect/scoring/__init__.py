"""From a cohort and its fitted models to the sums of a Score summary.

Only a hospital's own node runs this. Its results are drafts, which must pass `disclosure` before they leave.
"""
