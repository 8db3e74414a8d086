"""Methods 1 to 4, as release 0.4.0 had them, so that stored estimates recompute bit for bit. Do not edit.

It imports nothing of the live package, and only `combining.dispatch` imports it. `audit` and `predict` are
its two doors, and both take and give bytes. A test pins its hash.
"""

LAST_METHOD = 4
