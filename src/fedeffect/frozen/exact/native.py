"""NumPy does all the work here."""

kernels = None
