"""Pages that show studies and their results."""
