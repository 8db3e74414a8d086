"""A hospital's log of decisions on one machine: `book` and `machine` are the rules, and do no I/O."""
