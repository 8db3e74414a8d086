"""Builds and keeps snapshots: private, unchanging, sorted copies of a hospital's table."""
