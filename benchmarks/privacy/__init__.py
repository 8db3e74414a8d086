"""What one patient shows through: the shared models, and campaigns of studies."""
