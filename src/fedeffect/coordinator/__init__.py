"""A coordinator: it serves sites and readers, and drives its share of the studies."""

from fedeffect.coordinator.node import found, serve

__all__ = ["found", "serve"]
