# A refused export was studied

A tester of 0.7.0 found it (`rows_check_fails_but_node_loads`). `site refresh --rows` said "Nothing was loaded", and the node loaded the cut file by itself: an effect of +0.07 for -0.10.

**Cause.** A failed count left no trace, and the node loaded any lone file that seemed whole.

**Fix.** [One state for a source](../source-state.md) notes that a count is awaited before the refresh reads anything. A wrong count also revokes the same bytes, if the node had already loaded them.

**Test.** `tests/site/loading/test_sequences.py`.
