"""The shared models of secondary outcomes and negative controls, at a site."""
