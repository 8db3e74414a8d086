# A new table could be registered twice, and a test failed now and then

Found by CI, on a machine with a load of 80: `test_a_withdrawn_site_is_silent_and_keeps_no_rows_until_it_rejoins` saw three registrations for two.

- **Cause.** A task that finds a new table registers it, and so does the next poll if that has not been answered yet. We first suspected a retried call.
- **Fix.** They take turns. The old test is unchanged.
- **Test.** `test_a_new_table_is_registered_once_though_a_task_and_a_poll_both_find_it` forces the order.
- **Cost.** A poll waits for a registration that is on its way, where it used to send its own.
