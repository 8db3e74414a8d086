# Old disks lost estimates unnoticed, if a decision was the last write

**Found by** a tester: `restated_decision_hides_lost_estimates`. An acknowledged study got 404, though every member had seen it. 0.5.0 has it too.

**The cause.** A mark named only the last important record, and the homes wrote that one again before any mark was checked. A refilled coordinator could likewise name an old record.

**The fix.** [A mark stands for the whole history](../marks-of-whole-histories.md).

**Tests:** `test_a_loss_shows_though_the_last_write_is_made_again_and_others_follow` and `test_a_loss_shows_though_the_marks_replica_got_an_old_record_last`.

`test_an_old_disk_that_reported_a_loss_serves_once_it_has_caught_up` pinned the bug: it stood for catching up by writing the last record again. It now does so with a decision, for which that is right.
`test_an_old_disks_report_of_a_loss_does_not_stop_the_latest_disk` has its former record, and catches up by taking the latest disk.
