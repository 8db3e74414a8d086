"""How one site finds the terms that its own rows call for."""
