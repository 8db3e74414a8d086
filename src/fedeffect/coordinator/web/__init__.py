"""The coordinator's HTTPS port: `authorisation` lets callers in, and the other modules answer them."""
