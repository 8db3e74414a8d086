# One analyst's two long studies held a site

Found by a model tester of the clients. Script: `code_lists_starve_others`.

**How it showed.** Behind two studies with 9,000 LIKE tests, a 0.7 s study was still in Profile after 240 s.

**Cause.** A task kept its thread to the end, and one analyst could have both. We took that for the whole cause, and were wrong three times:

| Change | The small study, s |
|---|---|
| A LIKE tries only the sorted levels that begin as it does | Over 60 |
| A task that has run for 3 s is charged as it goes, and pauses for an analyst who has had less time. Each comparison is a checkpoint | Over 60 |
| The check for lost points no longer tries every pattern on every level, with no checkpoint, and drops a second quadratic loop | 28 |
| All of that analyst's long tasks pause, since we suspected the GIL | 25, 16 |
| Parsing and the privacy budget's check give up the site's turn. Stack samples showed the budget holding it for 12 s a study | 1 |

The machine's load was about 60, so the middle rows are rough. An answer or a refusal is reserved against the budget before the turn is given up, so a check that starts meanwhile counts it.
`checkpoints.py` carries a task's checkpoint into code that has no workspace, so cancelling also works within a block of rows.

**Tests.** `tests/site/tasks/test_limits.py` and `test_scheduler.py`.

**Cost.** A paused task keeps its memory. So none is paused once the site has used 45% of its limit, or has four in hand, and a study that large still makes others wait.
