# A coordinator with a full disk showed a study as queued just as it ended

Found by a model tester of the promises under faults. The fix for [full-disk-stale-progress](full-disk-stale-progress.md) caused it.

- **How it showed.** A study that had been at `score` was shown as `pending`, step `queued`.
- **Cause.** The reader looked the study up, and then waited for its round's participant list. The study's end also ends that wait. The old look-up then had no round, which reads as queued.
- **Fix.** The study is looked up again after the wait. A listing by state leaves out one that has since left that state.
- **Test.** `test_a_study_that_ends_while_its_round_is_fetched_is_not_shown_as_queued`
- **Cost.** None.
