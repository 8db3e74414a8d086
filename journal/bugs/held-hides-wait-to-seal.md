# `site held` did not name a study that waited to be sealed

**Found by** the list of known bugs: `held_hides_wait_to_seal`. It said that nothing waited.

**The cause.** That state was only in the node's memory.

**The fix.** The node writes those ids to a file, which the command reads while the node runs.
At first it did so only after its next poll, and the script failed in two runs of five. It now writes before it logs the wait.

**Tests:** `test_a_study_that_waits_until_the_site_may_seal_is_named`.
