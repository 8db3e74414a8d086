# Planning again forgot the cohort of a site that had since dropped out

Found by a model tester of the fix for [planning-again-loses-the-answer](planning-again-loses-the-answer.md). Script: `replan_forgets_absent_cohort`. Release 0.3.0, which never plans again, publishes.

- **How it showed.** A site told its cohort of 660 rows, and went offline or narrowed its policy. The others covered 96%. Once planned again, the study waited for that site, or failed at "41.7%".
- **Cause.** A second Profile round voids what sites have told. Returning to the first plan restored their answers, but not their counts, so the site counted at its bound.
- **Fix.** Each participant keeps its first counts, which return with the first plan, unless the second found it unfit.
- **Test.** `test_a_site_that_told_the_first_plan_its_small_cohort_still_counts_at_that`
- **Cost.** None. Such a study still publishes from its first plan, and not from a better second one.
