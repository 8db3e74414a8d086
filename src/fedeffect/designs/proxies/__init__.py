"""Doubly robust proximal inference, for a confounder that is seen only through proxies: terms and moments."""
