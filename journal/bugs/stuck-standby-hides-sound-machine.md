# A stuck standby made rounds go on without a sound main machine

**Found by** a model tester of the core, in `stuck_standby_drops_sound_site`. Of 16 studies with `wait_s = 0`, 2 or 3 were planned without the site, and 1 or 2 published with it absent.

**The cause.** Coordinators kept one workload for a site, that of its last poll. So its state flickered to that of a standby that was stuck, held the study or ran an earlier release.

**The fix** (`coordinator/cluster/presence.py`). A poll names its `node`, by a value drawn at each start, since a standby's files may all be copies. Coordinators keep and pass on the last word of up to four, and judge a site by the fittest that is in contact. Those of 0.3.0 ignore the added fields.

**The cost.** A node that restarts into trouble, or a main machine that dies beside a stuck standby, counts as sound until it would be offline: 4 s in a small network. `fedeffect status` shows a site with one sound machine as `online`, so a standby's trouble shows only at the hospital.

**What failed.** The field was first called `machine`. That is also a kind of trouble, which a test looks for in a poll.

**Tests:** `tests/coordinator/test_presence.py`. The script now has 0 of 16, with a missing table and with a broken policy.
