"""The wait for an estimate, on a network laid out by `benchmarks.fleet`."""
