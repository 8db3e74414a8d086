# A lean step of training

This supersedes what [quicker fits](fast-fits.md) and [cheaper planning rounds](quick-planning.md) say of training.

A step of 960 rows took 550 µs, of which the layers' kernels took 200, reading 140, and about 130 calls of NumPy the rest. The step now works
on whole vectors through views that are made once, and each unit's error replaces its sum. Every bit is as it was, and a test pins them.
