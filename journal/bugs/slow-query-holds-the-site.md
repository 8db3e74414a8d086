# A slow PostgreSQL query held up every study at its site

Left open by the fix for [locked-database-stops-begun-study](locked-database-stops-begun-study.md), whose author found it.

- **How it showed.** While a query slept for 600 s, a study that had begun, and needed no query, got no answer. A new study set the query off, and so did the hourly check.
- **Cause.** Both ran it while they held the turn, the one lock on a site's state.
- **Fix.** They give the turn up for the query. Back in turn, a task takes the latest snapshot, and not the one that it found. Otherwise two tasks could note their tables in the wrong order, and the later table would be registered late.
- **Test.** `test_a_slow_query_holds_up_no_begun_study`, both ways.
- **Cost.** None. A task that waits for its query still has one of the site's two task threads, and gives way only to another analyst, as any long task does.
