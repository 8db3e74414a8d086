"""From a site's table to its encoded cohort: row selection, the Profile round and the shared encoding."""
