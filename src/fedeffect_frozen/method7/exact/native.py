"""NumPy does all the work, so no branch that calls a compiled kernel is taken."""

kernels = None
