"""The coordinator's HTTPS port: `door` lets callers in, and the other modules answer them."""
