# `screen_landmark_swaps_arms` (W74)

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.140 for -0.2.
- **Cause.** A landmark makes controls of all who have not started by then. In a screen, late starters of the target so joined the comparator.
- **Fix.** Each pair's cohort keeps those who had started by the landmark, in both arms. The script gives -0.208. The term is added after the variants, since one may move the landmark. A first patch added it to the pair, and missed those and `[arms]`.
- **The same fault in a study that is written out.** There the file cannot show that the comparator is a drug, but the rows do: the controls have times of starting. The site then asks for the same term in the cohort.
- **Cost.** An arm of untreated patients has no start, so its pairs now fail for lack of an arm. Keeping blank starts would run them, but would leave out late starters, and so choose controls by their future.
- **Test.** `test_with_a_landmark_both_arms_have_started_by_then`, and `test_late_starters_do_not_join_an_active_comparator_unasked`.
