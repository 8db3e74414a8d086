"""Figures from the totals of the Score round's additive sums, as if the rows had been pooled."""
