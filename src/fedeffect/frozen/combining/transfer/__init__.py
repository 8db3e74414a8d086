"""Who borrows from whom: an empirical-Bayes model of effect functions across sites."""
