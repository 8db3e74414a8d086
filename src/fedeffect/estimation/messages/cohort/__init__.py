"""What is said of a cohort: sites' profiles, the network's conventions, and the encoding that they share."""
