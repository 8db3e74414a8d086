"""A hospital's log of decisions on one machine: `local_log` and `machine` are the rules, and do no I/O."""
