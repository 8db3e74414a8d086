"""From a site's table to its encoded cohort, which every round after Profile reads."""
