# One coordinator's hung disk stalled every study

**Found by** a model tester of the core under faults, with `hung_disk_holds_sites`. Studies took 56 to 71 s in place of 1 s, and nobody was named as sick.

**The cause.** A write was timed only once it ended. The coordinator went on answering pings, so its sites waited out their 60 s.

**The fix.** The examination of the disk, which queues behind the writes, is timed while it runs. After 3 s the coordinator reports the fault, and stops serving if the others are a majority whose disks do answer. Its pings then fail and its sites move on.
Without that condition, storage that is slow for all would stop a network that is only slow.

The script now runs 48 studies in its 100 s, the slowest in 1.7 s.

**The cost:** a site may wait 4 s before it moves. A disk that takes over 3 s for a sync now and then makes its coordinator step aside each time.

**Test:** `test_a_coordinator_whose_disk_hangs_sends_its_callers_on_unless_all_are_as_slow`.
