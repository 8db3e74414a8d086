# A new study under a lost study's key was answered from a replaced table

Found by a model tester of the core. Script: `restore_reuses_old_pin`.

- **How it showed.** A site refreshed its table and stopped while a study was pending. A restore lost that study, and its analyst used the key for another question before the site returned. The site answered from the old table, and the result gave the old extract's date.
- **Cause.** A site keeps a pin by the study's id, which follows from the owner and the key.
- **Fix.** A task carries the time of its study's submission, and a pin counts only for that submission.
- **Not chosen.** Taking the present table whenever a task echoes no pin. A repeated first task could then drop the snapshot of an answer that is on its way.
- **Test.** `test_a_study_that_takes_the_id_of_one_that_a_restore_lost_reads_the_present_table`. The tester's script was not run again.
