"""The Score round: doubly robust scores, the sums of them that a site releases, and how to read those."""
