"""Runs the planner and the combiner in worker processes, off the event loop."""
