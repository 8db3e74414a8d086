"""The node that runs inside a hospital."""
