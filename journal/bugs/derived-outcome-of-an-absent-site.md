# A study waits for the only hospital that can derive a secondary outcome

**Open (R47).** It is what remains of the outside script `absent_secondary_column_blocks_the_study`.

**Cause.** Default bounds come from the sites that answered Profile, or else from the registered profiles. A derived or OMOP outcome has no registered profile.

Made-up bounds would let the study publish, but would then cut the late site's values. A fix must also make such a site a misfit, so that the study is planned again for it.

**Test.** `test_a_derived_outcome_that_only_a_late_site_records_holds_no_study_up` is expected to fail.
