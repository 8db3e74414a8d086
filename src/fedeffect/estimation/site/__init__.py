"""What a site computes from its patients' rows. Start at `answers.answer`.

Only a hospital's own node runs this. Its results are drafts, which must pass `disclosure` before they leave.
"""
