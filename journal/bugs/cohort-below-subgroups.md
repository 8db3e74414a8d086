# A `cohort` written below `[subgroups]` became a subgroup

Found by a model tester of the fixes to tables and sites. Script: `key_below_subgroups`.

- **How it showed.** The headline was for everyone: -0.030 for -0.1.
- **Cause.** The fix for [key-below-derived-is-dropped](key-below-derived-is-dropped.md) looked at one section.
- **Fix.** Both are looked at, where the study has no `cohort` of its own.
- **Test.** `test_a_cohort_that_was_written_below_the_subgroups_is_not_one_of_them`
- **Cost.** A subgroup of a study with no cohort cannot be named `cohort`.
