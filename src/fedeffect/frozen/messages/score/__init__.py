"""The Score round: the effect basis that a request names, and the summary that answers it."""
