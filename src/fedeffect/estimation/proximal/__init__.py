"""Doubly robust proximal inference: the score for a confounder that is seen only through proxies."""
