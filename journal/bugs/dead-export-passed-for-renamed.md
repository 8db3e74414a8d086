# A dead export passed for a renamed one

A tester of 0.7.0 found it (`dead_export_passes_for_renamed`). The job removed its lock file, or set the mode, and the half export was studied.

**Cause.** Any later change to the folder or the file counted as a rename, and each look judged afresh.

**Fix.** [One state for a source](../source-state.md) remembers a file that was seen being written, by its inode and birth. The accepted file itself is never new. One case is left, which that page explains.

**Test.** `tests/site/loading/test_sequences.py`.
