# A sound series was refused for a derived column named `follow_up`

Found by a model tester of the fixes to tables and sites. Script: `series_derived_follow_up_refused`.

- **How it showed.** Only its survival outcome read it, and the main study was told that nothing did. 0.3.0 runs it.
- **Cause.** The fix for [key-below-derived-is-dropped](key-below-derived-is-dropped.md) judged each study alone, and every key.
- **Fix.** A series is judged as a whole, and only for `cohort`, the one key of text whose absence passes unseen.
- **Test.** `test_a_derived_column_with_a_keys_name_may_serve_one_study_of_a_series`
- **Cost.** None.
