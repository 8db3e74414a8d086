# An absurd horizon failed only after the sites had worked

A lead from a model tester of the promises under faults. No script.

**How it showed.** `horizon = 1e300` was accepted. On a table without censoring the sites answered every round, and the combiner's sums overflowed.

**Cause.** The restricted mean is in the time's units, and the combiner takes its fourth power. On that table 1e70 gave no overflow, and 1e100 did.

**Fix.** A horizon above 1e60 is refused at submission. A smaller one that is beyond a site's follow-up is still refused by that site, since only it can know.

**Test.** `test_a_bad_study_is_refused_with_its_cause`.
