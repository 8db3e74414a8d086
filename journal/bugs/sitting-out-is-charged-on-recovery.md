# A site that lost its record was charged for sitting out

Found by the project's own test of sitting out under faults, which failed now and then.

**Cause.** A site that recovers is charged for each study that it refused, as if its patients had decided that. Sitting out costs a running site nothing, so one that recovered then sat out of studies that it could afford.

**A wrong guess.** We first blamed [a summary that was not found in its segment](../segments.md#a-bug-that-was-found-by-reading). That was a bug too, but the test still failed.

**Fix.** Coordinators do not list a study as refused if the site only sat out of it. **Test.** `tests/coordinator/test_sites.py`.

**A third cause.** The test still failed one run in three, at a site that had spent nothing. Both studies at fault were dry runs, judged in the same tenth of a second as another study.
A check counts the studies that are being judged beside it, so that two cannot both take the last of a budget. Here that other study then sat out too, so the dry run was stopped for something that was never told.
A check that would stop a study now decides only if no other had begun before it. Otherwise its task is queued again. A lock around the checks would also do, but a long check would then hold up every study that fits.
**Test.** `tests/site/access/test_verdict.py`.
