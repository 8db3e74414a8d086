# A late site was refused for a derived covariate that was constant at the others

**Found by** a model tester of the sites and rounds, as a lead. It has no script of its own.

**How it showed.** The covariate `x * 2` was 0 at every site that answered Profile, and a count at a late site whose table had not
changed. That site refused, since the plan had no place for its values.

**Cause.** No site registers a derived column, so the plan knew only how often it might be blank at a late site. The others' zeros
made it a flag.

**Fix.** The formula is worked out on made-up rows that follow the late site's registered quantiles. If it varies beyond 0 and 1, the
site counts as having a number there, as it would for a stored column.

**Test.** `test_late_sites.py::test_a_late_site_keeps_a_derived_count_that_is_zero_at_the_others`.

**It was incomplete.** The next tester's `late_site_refuses_derived` had a formula that reads text. The made-up rows now draw a text column from its registered levels.

The made-up columns are unrelated, so a difference of two closely related ones gets too wide a scale. That was [mended later](tiny-change-is-not-adjusted.md).
