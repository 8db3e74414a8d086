"""Each design, beside an independent analysis of the pooled rows."""
