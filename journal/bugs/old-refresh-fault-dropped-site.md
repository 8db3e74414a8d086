# A mended fault dropped the site from later studies

A tester of 0.7.0 found it (`old_refresh_fault_drops_site_later`). A study that came during the next sound export was told that the table could not be read.

**Cause.** `record/refresh-fault` did not say which export it was about.

**Fix.** A failure names the files that it was found in. For a database it ends once the accepted rows are seen again.

**Test.** `tests/site/loading/test_sequences.py`.
