# A standby of 0.4.0 undid each rejoining

**Found by** a tester: `old_standby_undoes_rejoining`. The log gained a withdrawal that nobody had made.

**The cause.** Told of a withdrawal with no stamp, it repeated that for ever as its own.

**The fix.** The registration of an older site is refused with the cause, so it has nothing to repeat. It gets no tasks in any case.

**Tests:** `test_a_machine_of_an_earlier_release_is_not_given_a_withdrawal_to_repeat`.
