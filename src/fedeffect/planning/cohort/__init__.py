"""From sites' profiles to one encoding, the network's conventions, and bounds on each cohort's size."""
