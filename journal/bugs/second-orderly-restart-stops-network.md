# A second orderly restart beside a dead coordinator stopped the network

**Found by** a tester: `second_orderly_restart_stops_network`.

**The cause.** A farewell serves one run. One that was stopped between being proposed and catching up had used it, and could leave none.

**The fix.** A coordinator that is stopped in its first 5 s first finishes catching up, if it can in that time.

**Tests:** `test_a_second_orderly_stop_may_come_at_any_moment_of_the_start`.

The wait was first inside `take_leave`. That changed every schedule of `farewells`, and none of 300 then caught the mutant `farewell-kept-for-good`. It is now the node's own step, so those schedules are as they were, and still stop at once.
