# The question about UTC offered only the wrong answer

**Found by** a tester (`spark_question_leads_to_wrong_clock`). Following it gave -0.064 for -0.098. No release had it.

**Cause.** pandas saves local times as Spark's type without converting them. The site asked only for `time_zone`.

**Fix.** The question offers `"as written"` too. Such a hospital is still asked, where 0.5.0 was right.

**Test.** `test_local_times_that_were_labelled_utc_are_offered_their_answer`.
