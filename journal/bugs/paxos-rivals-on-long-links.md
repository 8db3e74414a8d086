# On long links, rivals for one key kept outbidding each other

**Found by** a test that was written before Paxos became the default. Three replicas, 150 ms apart in virtual time, raced for one key. In 133 of 500 races one ran out of ballots, and the median took 2.0 s.

**Cause.** An outbid proposer rested for a few milliseconds, whatever the link. Its next prepare then arrived before its rival's accept.

**Fix.** It rests for one to two of the round trips that it has just timed, and longer after each defeat. All 500 races end, in a median of 0.76 s and at most 1.21 s.
Acceptors also no longer send an accepted record back, which had doubled a wide registration's time on a narrow link.

**Tests.** `test_three_far_replicas_that_race_for_a_key_agree_within_two_seconds`, `test_acceptors_do_not_send_a_wide_registration_back`.
