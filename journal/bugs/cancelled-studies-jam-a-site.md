# Cancelled studies kept a site's threads, and large definitions could not be run

**Found by** a tester, with `open-guards/cancelled_atlas_studies_jam_site.py` and `open-guards/unapproved_study_jams_site.py`. Two cancelled studies of 720 ATLAS criteria left another analyst with no answer after 100 s. Thirty `exit` steps took a site with a limit of 512 MiB to 3.6 GiB.

**Causes.**

- DuckDB obeys neither `interrupt` nor `memory_limit` while it plans, and it ran on the node's own threads.
- All of a definition's subqueries went into one query. Planning grew far faster than they did, and 990 passed DuckDB's depth, which the site gave as "The site's table cannot be read".
- Only two cohorts could be compiled at once, and paused ones counted. So a third study waited for two that had paused for it. This showed only once the first cause was gone: the script then passed, but in 34 s.

**The fix.** The compiler runs in a process that the node kills. A query has at most 12 joins of criteria, and the rest are worked out in batches. The scheduler alone limits how many cohorts are compiled. The other analyst's study now takes 2 s. [The decision](../stopping-any-study.md) has the numbers. The 30 steps are also refused when the study is parsed.

**Also found.** While a cohort was compiled, `checkpoints.room_bytes` called itself without end. Nothing had asked for it there yet.

**Tests:** `tests/site/tasks/test_killable.py`, `test_a_cancelled_study_is_stopped_where_it_passes_no_checkpoint`, `tests/data/omop/test_large_definitions.py`.
