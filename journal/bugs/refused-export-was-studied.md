# A refused export was studied

A tester of 0.7.0 found it (`rows_check_fails_but_node_loads`). `site refresh --rows` said "Nothing was loaded", and the node loaded the cut file by itself: an effect of +0.07 for -0.10.

**Cause.** A failed count left no trace, and the node loaded any lone file that seemed whole.

**Fix.** [One state for a source](../source-state.md) notes that a count is awaited before the refresh reads anything. A wrong count also revokes the same bytes, if the node had already loaded them.

**Test.** `tests/site/loading/test_sequences.py`.

**Still open, as W144.** Until a site has been given a count, it loads a lone file by itself. A study that begins between that load and the first refusal keeps the refused rows, since a study's rows are pinned and the refusal revokes no pin. No fix was tried.
`test_a_study_that_began_before_the_first_count_loses_the_refused_rows` shows it on a real node, and is expected to fail.
