# `site withdraw` returned before anything was done

**Found by** a model tester of the release guards, with `withdraw_then_stop`. With the node stopped straight after, up to 2.4 MB of rows stayed, and the network said `offline`.

**The fix.** The node answers the command with two files, one when the copies are gone and one when the network is told. The command waits for both, says so if the network is out of reach, and does the work itself if the node stops. A withdrawn node copies nothing when it starts.

**Tests:** `test_once_withdraw_returns_the_node_may_be_killed`, `test_withdraw_says_when_the_network_has_not_been_told`.
