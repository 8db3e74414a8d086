"""The Score round at a site: doubly robust scores, and the exact sums of them that it drafts."""
