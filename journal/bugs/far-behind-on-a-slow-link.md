# A coordinator that was 4 MB behind never caught up over a slow link

Found by a model tester of the core. Script: `cut_off_coordinator_never_catches_up`.

- **How it showed.** After a cut, its link came back at 10 Mbit/s. It answered 503 for the 68 s that were watched, so the network could not have lost another.
- **Cause.** A page of records could have 4 MiB, and had 2 s to arrive. A late page was thrown away and asked for again.
- **Fix.** A page ends once it has 256 KiB. The coordinator serves after 12 s.
- **Test.** `test_a_replica_that_is_megabytes_behind_fetches_them_from_two_others`, which failed without it.
- **Cost.** Up to 16 times as many round trips to catch up. By our arithmetic a link under about 5 Mbit/s can still be too slow for the largest records.
