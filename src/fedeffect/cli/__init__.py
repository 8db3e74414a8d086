"""The fedeffect command."""
