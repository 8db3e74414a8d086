# A site that lost its record was charged for sitting out

Found by the project's own test of sitting out under faults, which failed now and then.

**Cause.** A site that recovers is charged for each study that it refused, as if its patients had decided that. Sitting out costs a running site nothing, so one that recovered then sat out of studies that it could afford.

**A wrong guess.** We first blamed [a summary that was not found in its segment](../segments.md#a-bug-that-was-found-by-reading). That was a bug too, but the test still failed.

**Fix.** Coordinators do not list a study as refused if the site only sat out of it. **Test.** `tests/coordinator/test_sites.py`.
