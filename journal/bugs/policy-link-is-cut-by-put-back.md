# The node replaced a linked policy with a plain file

**Found by** a tester: `policy_link_is_cut_by_put_back`, a regression. A later bar in the link's target was ignored, and 11 summaries left.

**The cause.** The node narrowed the policy by renaming a new file over the path.

**The fix.** It [never writes the file](../policy-in-force.md).

**Test:** `test_a_policy_file_that_is_a_link_stays_one_when_its_target_is_rolled_back`.

Tests in `test_old_disk.py`, `test_earlier.py`, `test_book.py` and `test_decisions.py` looked for a bar in the rewritten file. They now look for it in the policy in force.
`test_an_old_disk_does_not_allow_a_column_that_has_since_been_denied` lifts its bar with `site policy --accept`, where it copied `policy.old.toml`.
