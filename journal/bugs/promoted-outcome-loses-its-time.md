# A secondary outcome that became the main one lost its time

**Found by** a tester (`promoted_outcome_loses_its_time`). 0.5.0 refused such a file.

**How it showed.** Bleeds were timed by the days to a stroke: 0.031 for 0.095.

**Cause.** A change dropped the time of any outcome that was no longer secondary, and kept the main outcome's time column.

**Fix.** A time belongs to its event, and moves with it in either direction.

**Tests.** `test_outcomes_that_change_places_keep_their_times`, `test_a_variant_of_the_main_outcomes_time_does_not_retime_another`.
