# `site approve` took its own node for another machine

**Found by** a tester: `approve_refused_after_hostname_change`.

**The cause.** The command worked out the node's place from its own host name.

**The fix.** A running node's place is read from the book.

**Tests:** `test_a_command_that_sees_another_host_name_knows_its_own_node`.
