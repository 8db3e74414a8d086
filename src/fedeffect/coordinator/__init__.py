"""The node that drives studies and publishes estimates."""
