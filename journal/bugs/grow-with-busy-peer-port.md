# Growing stopped a lone coordinator whose next port was taken

**Found by** a second model tester of the operator's tools, with `grow_with_busy_peer_port`. `grow` succeeded, `/v1/network` then gave 500, `shrink` could not call it off, and c1 would not start again.

**The cause.** A lone coordinator opens its other two ports only once the new list is stored, and nothing tried them first.

**The fix.** It tries both before it stores the list, and refuses the change with the port's number. It costs nothing.

**Test:** `test_a_growth_is_refused_while_a_port_is_taken_and_can_be_called_off_twice`.
