"""The only way out of a site: the gate, the log of all that passed it, and the link that sends it."""
