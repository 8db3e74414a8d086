"""Which sites to trust. Detectors return findings, and one rule acts on them: start at `judge.py`."""
