# Twenty wide tables that registered together still stopped the network

Found by a model tester of our fix for [wide registrations](wide-registrations-jam-etcd.md). Script: `many_wide_sites_still_jam`.

- **How it showed.** Over links of 10 Mbit/s, every submission got 503 for 85 to 114 s, in 3 of 3 runs.
- **Cause.** Each record was given time for a share of the link, but each coordinator sent eight at once.
- **Fix.** A coordinator writes records of over 128 KiB one at a time. In one run the twenty registered in 39 s, and 2 of 10 submissions meanwhile got 503, which clients retry.
- **Test.** `test_a_replica_writes_large_records_one_at_a_time_and_small_ones_beside_them`, which failed without it.
- **Cost.** Wide tables register in turn, also on a fast link.
