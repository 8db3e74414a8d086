# A count from an old disk could be written to the true ledger

**Found by** a tester, as a lead from reading `Marks._note_start`.

**The cause.** A replica started afresh only if it had dropped a record. An old disk that had served alone, and written nothing yet, drops none when the others overrule it.
Its start's record could then be retried in their history, with a count so low that sound marks would show a loss. That stop was never seen on real nodes.

**The fix.** A replica that has shown a view starts afresh whenever its timeline does not lead to the one that it joins.

**Test:** `test_what_was_counted_on_an_old_disk_is_not_written_to_the_history_that_overrules_it`.
