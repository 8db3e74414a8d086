"""Messages about a cohort: sites' profiles, the network's coding conventions, and the shared encoding."""
