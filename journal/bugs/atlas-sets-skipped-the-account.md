# ATLAS definitions skipped the account of values and visits

Found by a model tester of exports. Scripts: `atlas_takes_9999999_for_a_value`, `atlas_drops_records_with_no_visit`.

- **How it showed.** Risks were 0.08 too high where a tenth of values were 9999999, and a quarter too low where diagnoses had no visit. Nothing was said.
- **Cause.** A definition's own concept sets were checked for tables, codes and units alone.
- **Fix.** Their blank values and codes for unknown are counted as a plain set's are. A code counts only if the definition would take it, since many already limit their range. A record with no visit is an unread one, which warns: sound tables have many, and ATLAS drops them too.
- **Test.** `test_the_values_that_a_definition_compares_are_accounted_for`, `test_records_that_lack_the_visit_which_a_definition_needs_are_counted`
- **Still open, as W143.** A warning is no fix: with no visit, the risks stay a quarter too low. Nothing links such a record to a stay by its dates, and the site stays in. `test_records_that_lack_their_visit_are_events_or_keep_the_site_out` finds 30 events of 60, and is expected to fail.
