"""The answers to each kind of caller, with no HTTP in them."""
