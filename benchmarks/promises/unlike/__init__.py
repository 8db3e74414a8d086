"""The promise check for hospitals that differ as real ones do, and whose tables change."""
