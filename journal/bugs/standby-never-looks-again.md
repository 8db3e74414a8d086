# A standby never looked again for a study's table

Found by a model tester of the fixes to standbys. Script: `lacking_never_looks_again`.

- **How it showed.** The new extract reached the standby late, while the main machine was stuck. The standby answered new studies, and the open one waited.
- **Cause.** A task whose table was lacking was tried again only once no other machine covered for it.
- **Fix.** It is also tried when the machine registers a new table. We did not choose a timer, since each look runs a database's whole query.
- **Test.** `test_a_machine_that_lacked_a_studys_table_looks_again_when_a_new_one_arrives`, which failed without it.
- **Cost.** None.
