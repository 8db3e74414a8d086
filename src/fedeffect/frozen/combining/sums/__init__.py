"""Score summaries, decoded into sums on the outcome's own scale."""
