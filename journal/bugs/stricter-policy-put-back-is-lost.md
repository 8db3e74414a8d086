# A stricter file that was put back never reached the standby

**Found by** a tester: `stricter_policy_put_back_is_lost`, a regression. After a takeover, 11 summaries of the barred column left.

**The cause.** An entry was named by its policy, its date and what it ended. A file that was put back ended nothing, so it got the name of the site's first entry, which had been ended.

**The fix.** Each change [has a new name](../policy-in-force.md).

**Test:** `test_a_stricter_file_binds_the_standby_each_time_that_it_is_put_back`.
