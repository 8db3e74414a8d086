"""Replicated write-once records and content-addressed files."""
