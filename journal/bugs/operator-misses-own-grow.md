# The operator's home did not learn of its own `grow`

**Found by** a second model tester of the operator's tools, with `operator_misses_own_grow`. After growing to three and stopping c1, `network move` knew only c1's address.

**The cause.** Members learn of a change from the revision in each answer, and the answer to the change itself still had the old one.

**The fix.** The command saves the new list in the operator's home, as it does in the authority. It costs nothing.

**Test:** `test_a_growth_is_refused_while_a_port_is_taken_and_can_be_called_off_twice` looks at the home.
