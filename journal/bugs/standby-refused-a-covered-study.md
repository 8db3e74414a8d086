# A standby refused a study that the first machine held

A tester of 0.7.0 found it (`standby_refuses_study_that_first_machine_holds`).

**Cause.** A reply lists as `covered` only tasks that its poll said were lacking. The scheduler took any other for uncovered, though the poll might have been built before the task became lacking.

**Fix.** The node gives the scheduler the tasks that this very poll asked about and that are not covered.

**Test.** `test_a_lacking_task_is_refused_only_on_the_reply_to_a_poll_that_asked_about_it`.
