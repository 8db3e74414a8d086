# A restarted coordinator was sent every open answer in one reply

Found by a model tester of the core. Script: `open_answers_jam_restart`.

**How it showed.** With over 32 MiB of answers to open rounds, restarts in turn left peers "cannot be reached" for good, and a 2 s study took 27 s.

**Cause.** The reply passed the channel's limit, which dropped the connection that the ledger shares. The same call was then made again.

**Fix.** Gossip sends 512 KiB of answers at a time, and gives the position that it reached.

**Test.** `test_a_restarted_peer_gets_the_open_answers_in_pages`. **Cost.** A call for each page after a restart.
