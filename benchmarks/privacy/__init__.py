"""What the noise hides of one patient, what it costs, and what the budget holds."""
