"""A site's part in proximal inference: its moments, its bridges and its scores."""
