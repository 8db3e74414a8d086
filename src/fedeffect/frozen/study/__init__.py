"""What a study asks, and the rows that it asks about."""
