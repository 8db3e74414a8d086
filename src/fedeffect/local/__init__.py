"""A whole network on one machine: the same nodes as are deployed, as child processes on loopback."""
