# A `cohort` written at the end of a study file was dropped

Found by a model tester of the clients and connectors. Script: `key_below_derived_ignored`.

- **How it showed.** The file ended in `[derived]`, as the manual's example does. The study ran on everyone: -0.039 for -0.2.
- **Cause.** In TOML the line belongs to that section, and a derived column that nothing reads is dropped.
- **Fix.** One that nothing reads, and that has the name of a key which the study does not set, is an error. Other unused ones stay allowed, since 0.3.0's files may have them.
- **Test.** `test_a_key_that_was_written_below_the_derived_columns_is_not_dropped`
- **Cost.** None.
