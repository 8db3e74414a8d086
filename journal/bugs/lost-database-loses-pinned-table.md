# A site that lost its database deleted a table that a study needed

**Found by** a model tester of the core under faults, in `lost_database_loses_pinned_table`.

**How it showed.** A site had answered a study and refreshed its table. Its database was then damaged. It restarted, deleted the old
snapshot, and declined, so the study failed.

**Cause.** Only the database said which snapshots were pinned.

**Fix.** Each pin is also a small file in `data/pins`, and a starting node puts back any that its database lacks.

**Test.** `tests/site/test_rounds.py::test_a_site_that_loses_its_database_keeps_the_table_of_an_open_study`.

**Left.** The files are not synced, so a power cut that also damages the database can lose a pin of the last few seconds.
