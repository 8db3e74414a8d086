"""A site's half of the learner. `answers.py` serves the rounds, and `site_fit.py` the scores."""
