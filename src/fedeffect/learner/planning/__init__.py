"""The coordinator's half of the learner. `pipeline.py` is the way in."""
