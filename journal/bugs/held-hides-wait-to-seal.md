# `site held` did not name a study that waited to be sealed

**Found by** the list of known bugs: `held_hides_wait_to_seal`. It said that nothing waited.

**The cause.** That state was only in the node's memory.

**The fix.** The node writes those ids to a file, which the command reads while the node runs.
At first it did so only after its next poll, and the script failed in two runs of five. It now writes before it logs the wait.

It still failed in about one run of nine. The wait was kept for a task, but the fitting rounds go on without the site, which has no waiting task between two of them.
The node now keeps it for the study, until it answers, holds it for approval, or hears that it has ended.

**Tests:** `test_a_study_that_waits_until_the_site_may_seal_is_named` and `test_it_is_named_between_two_rounds_too_and_no_longer_once_it_has_ended`.
