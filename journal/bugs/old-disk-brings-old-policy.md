# A site's old disk brought back its old policy

**Found by** the project's developers. A column that the hospital had denied was answered for again once its home was restored.

**The fix.** Each registration carries the policy, numbered and encrypted under the site's secret, and the network keeps the highest. A site asks for it before it first registers, and whenever it catches up.
If `policy.seen` is behind, `policy.toml` is cut to what both allow, and the old file is kept. It is never relaxed, so a coordinator gains nothing by sending back an old one. A changed policy is registered before a new study's first answer.

**What was rejected.** A hash alone would show that the disk is old, but the site could then only wait for a person. Plain text would name the denied columns.

**The cost.** One more call at each start, and about 1.4 kB in each registration. A policy that was loosened on a restored disk before its first start must be loosened again. A standby with the same secret takes on the other's restrictions.
Nothing can restore a change that never reached the network, or one from a machine whose secret is lost.

**Tests:** `test_an_old_disk_does_not_allow_a_column_that_has_since_been_denied`, and `tests/site/access/test_last_word.py`.
