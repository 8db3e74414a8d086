# A fault in a site's own files stopped its withdrawal

**Found by** a model tester of the operator's tools, with `withdraw_blocked_by_own_files`. With a mistake in the policy, the network was never told, and the node would not start.

**The fix.** A withdrawal reads no policy, and sets a damaged database aside. A node that has run before starts with nothing allowed, and waits as `stuck`.

**Tests** are in `tests/site/test_final_word.py`.
