# A standby that lacked a study's table failed a study that the main machine could answer

**Found by** a model tester of the core, in `standby_refuses_after_refresh`. A study began while the standby was down, and the table was then refreshed. At the next round the standby refused, and a default study failed, in 2 of 2 runs.

**The cause.** A machine that could not find a study's snapshot refused at once, and a round takes a site's first answer. A refusal is quicker than a summary.

**The fix.** Such a machine reports the task as `lacking`. The reply to its poll names the studies that are `covered`: another machine of the site [is in contact](stuck-standby-hides-sound-machine.md) and has not said the same, or the coordinator has been back for too short a time to know. It refuses only the rest. Keeping the snapshots of all open studies would not help a standby that starts after the refresh, so that was not built.

**The cost.** A true refusal comes one poll later, or once the silence that makes a site offline has passed since its node or the coordinators restarted. If the other machine is stuck or holds the study, the study waits for it. If that machine is offline when the round opens, the standby still refuses, since it may be its replacement.

**Tests:** `tests/site/test_standbys.py` and `tests/coordinator/test_presence.py`. The script now passes.
