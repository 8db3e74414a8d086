# The loaded test of a bad link failed before any fault

**Found by** a full run of the tests. `test_one_coordinators_bad_link_pauses_no_write_for_long_and_loses_no_site` saw no write answered for 2.22 s, against its limit of 2 s.
That was in the run's first seconds, when no link was bad yet. The recorder noted a stall of its own of 0.94 s, and no coordinator finished anything during it.

**The cause,** as far as it can be told afterwards. The relays between the coordinators run on a thread of the test's process. That process also holds the 6,400 collected tests, as 530,000 objects.
A full pass of Python's collector over them took 0.45 to 0.50 s on a quiet machine, and stops every thread. So it cuts all three links at once, which no promise covers.
A network's first writes take up to 1.1 s, so a pass that falls among them uses up the rest of the limit. We did not catch a pass in the failing run itself.

**The fix.** The collected tests are frozen, so that the collector walks only what a test makes. The limit, the faults and the load are as they were.
A pass that was forced 0.2 s into the run took 0.49 s before, and 0.03 s after.

**Tests:** `test_the_collector_does_not_walk_the_collected_tests`.
