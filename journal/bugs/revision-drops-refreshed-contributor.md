# A later version lost a hospital that had refreshed its table

**Found by** a tester: `revision_drops_refreshed_contributor`, part of H24.

**The cause.** A site let go of a study's table once a version had counted it, though the study could still be planned again.

**The fix.** It keeps the table until the study closes, and asks every ten minutes whether it has. At first that cost a snapshot for each refresh within `late_days` (a tester's `absent_site_fills_others_disks`). Now only the last earlier one is kept (`test_published_studies_keep_only_one_earlier_table_between_them`), so a hospital can still drop out after two refreshes.

Two waits remain. A new plan needs new sums from every contributor, so one that never returns leaves the earlier version standing. And a first version waits past `wait_s` for a slow site that has answered Score and needs a new plan.
To publish without that site would open the others' total again, at twice the variance, and mark a site absent that had answered in time. That was not built.

**Tests:** `test_a_published_study_keeps_its_table_while_it_may_be_planned_again`, `test_a_contributor_is_told_to_keep_its_table_until_the_study_closes`. `test_a_slow_site_that_needs_a_new_plan_does_not_hold_a_study_past_wait_s` is expected to fail.
