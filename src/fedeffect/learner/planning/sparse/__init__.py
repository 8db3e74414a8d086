"""The coordinator's part in the sparse stage."""
