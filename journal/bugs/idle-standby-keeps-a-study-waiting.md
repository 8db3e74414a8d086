# A standby that cannot answer keeps a study waiting for a lost table: still open

Found by a model tester of the fixes to standbys. Script: `idle_standby_keeps_lost_study_waiting`, which **still fails**.

- **How it showed.** The main machine had lost a study's table, and the standby held the study for approval, or had no table. The study was still waiting after 60 s. It used to publish with the site's refusal.
- **Cause.** [Our fix](stuck-standby-hides-sound-machine.md) lets any machine cover that has not said that it lacks the table, and these have not looked.
- **Not fixed.** A coordinator cannot tell that standby from a main machine that is stuck for a moment and has the table, for which a refusal fails the study for good. The wait ends when the standby is stopped.
- **Test.** `test_a_standby_that_only_holds_a_study_does_not_keep_it_waiting_for_a_lost_table`, an expected failure.
