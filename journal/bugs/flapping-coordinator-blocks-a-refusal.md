# A coordinator that kept losing touch stopped a site's only machine from refusing

Found by a model tester of the fixes to standbys. Script: `flapping_coordinator_blocks_refusal`.

- **How it showed.** A site had lost a study's table. While one of three coordinators was paused for half of the time, the study stayed pending for the 60 to 90 s that were watched. Before [that fix](stuck-standby-hides-sound-machine.md) it published in 3 s.
- **Cause.** A coordinator that had just been out assumed that a standby might cover, each time, even where it had never heard of one.
- **Fix.** It assumes so only if it has heard of another machine, or has just started.
- **Test.** `test_a_coordinator_that_keeps_losing_touch_lets_a_sites_only_machine_refuse`, which failed without it.
- **Cost.** A node that restarts counts as another machine for a minute, so under that fault the script's study publishes after 58 s.
