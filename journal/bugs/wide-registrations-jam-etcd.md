# Wide tables that registered together stopped the whole network

Found by a model tester of the core. Script: `wide_registration_jams_etcd`.

- **How it showed.** With no fault, three sites of 300 columns registered over links of 10 Mbit/s, or eight at 100. Every coordinator then answered 503 for the 75 s that were watched, in 5 of 5 runs.
- **Cause.** A proposal to etcd was sent again every 70 ms, 13 times, whatever its size. Copies of 480 KiB jammed the links, etcd lost its leader, and the sites tried again.
- **Fix.** A record over 16 KiB gets a second for each 125 kB, before it is sent again and before it times out. Three sites now register in 10 s at 10 Mbit/s, and five in 5 s at 50.
- **Test.** `test_wide_registrations_are_not_sent_again_while_they_travel`, with a stand-in for etcd. It failed without the fix.
- **Cost.** If etcd's leader dies just as a large record is sent, that write is up to 4 s later.
