# A power cut could take a study's pin with the database

**Found by** the list of known bugs: H21, and the lead on `replacing`.

**The cause.** The pin's second copy was written with no sync. Nor did `replacing` sync the folder in which it renames a file.

**The fix.** Both are synced. A study's first answer costs two more syncs.

**Tests:** `tests/site/test_durable_files.py`, which watches the syncs, and cuts no power.
