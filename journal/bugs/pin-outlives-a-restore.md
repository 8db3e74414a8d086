# A new study under a lost study's key was answered from a replaced table: still open

Found by a model tester of the core. Script: `restore_reuses_old_pin`, which **still fails**.

- **How it showed.** A site refreshed its table and stopped while a study was pending. A restore lost that study, and its analyst used the key for another question before the site returned. The site answered from the old table, and the result gave the old extract's date.
- **Cause.** A site keeps a pin by the study's id, which follows from the owner and the key.
- **Not fixed.** Taking the present table whenever a task echoes no pin would let a repeated first task drop the snapshot of an answer that is on its way. We reasoned so, and did not run it. The answer is true of the extract that it names.
- **Test.** `test_a_study_that_takes_the_id_of_one_that_a_restore_lost_reads_the_present_table`, an expected failure.
