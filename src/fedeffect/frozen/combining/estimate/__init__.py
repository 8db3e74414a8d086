"""Each part of the published estimate, with its intervals, diagnostics and warnings."""
