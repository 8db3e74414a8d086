"""Plasmode checks: real covariates, treatments and sites, with a simulated outcome whose effect is known."""
