"""A site's part in the sparse stage."""
