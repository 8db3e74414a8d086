# A restore just after `shrink` waited for a coordinator that had left

Found by the project's own `test_a_restore_waits_for_nobody_who_has_lost_its_vote`, which failed once on a loaded machine.

- **How it showed.** `shrink c2 c3` succeeded, all three were killed, and the restored c1 waited for c3 for good. Its `network.toml` still had c3 as leaving.
- **Cause.** The call that `shrink` repeats first tidies the home's list, and then reads the voters. c3 lost its vote between the two, so the answer said that nobody was leaving.
- **Fix.** The answer also names whoever the home still lists. The next call drops them.
- **Test.** `test_one_whose_vote_has_just_gone_is_leaving_until_the_home_has_dropped_it`, with stand-ins that force the order.
- **Cost.** At most one more look. Other coordinators' homes still follow a moment later.
