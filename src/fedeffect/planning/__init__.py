"""What a coordinator asks next, as a pure function of the last round. Start at `fit_cohort.next_step`.

It sees a study's question, the sites' standing profiles and their released summaries, and never a row.
"""
