"""What a coordinator asks next, as a pure function of the last round. Start at `planner.next_step`.

It sees a study's question, the sites' standing profiles and their released summaries, and never a row.
"""
