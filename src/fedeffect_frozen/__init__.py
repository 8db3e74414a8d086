"""The methods of earlier releases, so that stored estimates recompute bit for bit. Do not edit.

Each `methodN` has two entry points, `audit` and `predict`, which take and give bytes. `method4` computes
methods 1 to 4. A file that methods share is kept once, with the earliest: each method's `__path__` ends with
the one before it, its folders are namespace packages, and its imports are relative.

Nothing here imports `fedeffect`, and only `fedeffect.combining.dispatch` imports this. A test pins its hash.
"""
