"""Reads a hospital's data, in any of its forms, into snapshots."""
