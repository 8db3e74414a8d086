# A rejection held on one machine, and only for a study that had been held

**Found by** the list of known bugs: L5, `standby_answers_rejected_study`, `reject_cannot_stop_running_study`. A standby answered a rejected study. Under the default policy `site reject` failed, and ten more summaries left.

**The cause.** A rejection only updated a row of approvals in one database.

**The fix.** It is an entry of the log. The gate reads it there, and coordinators treat it as a withdrawal from that study, with the same fence. A node enters the rejections of earlier releases as it starts. The command says if the network has not been told.

**Tests:** `test_a_study_that_was_never_held_is_stopped_by_a_rejection_on_any_machine`, `test_a_site_that_rejects_a_study_is_in_no_later_version_and_still_in_other_studies`, `test_an_earlier_releases_rejection_enters_the_log`.
