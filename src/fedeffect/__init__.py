"""Treatment effects estimated across hospitals, while no record leaves its hospital."""
