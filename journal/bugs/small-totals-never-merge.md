# Small hospitals that answered one by one were each totalled alone

**Found by** a tester, as `small_totals_never_merge`. Six hospitals had 33 treated patients. Three came back one at a time, and the study failed with "No site can contribute".

**Cause.** Each try to publish fixed a batch, which was kept though its sums had never opened.

**Fix.** [Such a study keeps the usual noise back](../short-batches.md) for the total of all its sites.

**Tests.** `test_totals_that_never_opened_cost_no_noise` and `test_a_study_ends_as_it_would_have_with_everyone_present`.
