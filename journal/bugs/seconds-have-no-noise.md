# The seconds that a site reported had no noise

**Found by** the project's developers. They were only rounded, so each step had an exact edge.

**The fix.** Each try at a task draws up to half a step, either way, which its heartbeats and its summary share. The mean is unchanged, so stragglers are judged as before.
It gains little, since a coordinator still sees when an answer arrives.

**Test:** `test_the_seconds_that_a_site_reports_have_noise`.
