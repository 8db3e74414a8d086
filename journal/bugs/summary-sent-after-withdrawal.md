# A summary was sent after a withdrawal

**Found by** a model tester of the release guards, with `summary_sent_after_withdrawal`. A summary that was being retried arrived after `site withdraw` had returned.

**The fix.** An envelope carries the policy that allowed it. The link checks that, the withdrawal and any rejection before it sends, and every 40 ms until the call ends. A check before each try alone would miss a try that is stalled in its handshake.

**What remains.** An edit of the policy can be up to 40 ms late.

**Test:** `test_a_summary_that_is_still_being_tried_is_recalled`.
