"""The models of treatment and outcome.

A site runs `site` and `search`, and a coordinator runs `planning`. This file imports none of them, so that
importing one side never loads the other.
"""
