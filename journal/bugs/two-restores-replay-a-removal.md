# Two restores replayed a removal that the site had returned from

Seen once by a model tester of the operator's tools, after three restores in a row. Two are enough. Script: `restores_replay_removal`.

- **How it showed.** A backup from before the removal was restored, and within 20 s one from just after it. The running node stayed out until it was restarted.
- **Cause.** The removal's number followed the last that the node had seen, so it took itself for a witness.
- **Fix.** A removal records the ledger's era, and a poll says if that is not the present one.
- **Test.** `test_two_restores_do_not_replay_a_removal_that_the_site_has_returned_from`
- **Cost.** One field in a site's record, and one in a poll's answer.
- **Not chosen.** Comparing hashes in place of numbers, since the first backup has the very record that the removal follows.
- **Other tests.** Both tests of [a removal after an outage](removal-after-outage-undone.md) fail without their fix, the node's in 6 runs of 6. No test of removals failed when a node ignored its own absence, so `test_a_site_that_was_removed_during_an_outage_comes_back` is new.
