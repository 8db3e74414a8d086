"""Method 5, as release 0.5.0 had it, so that stored estimates recompute bit for bit. Do not edit.

It imports nothing else of the package. `audit` and `predict` are its two doors, and both take and give
bytes. A test pins its hash.
"""

METHOD = 5
