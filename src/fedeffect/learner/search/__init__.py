"""How one site selects terms for the nuisance models from its own rows. Start at `grow.grow`."""
