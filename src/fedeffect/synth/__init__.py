"""Synthetic hospitals with known effects."""
