# The HTTP API ignored unknown keys beside a study

Found by a model tester of the fixes to tables and sites. Script: `http_unknown_field_ignored`.

- **How it showed.** `"dryRun": true` ran and published a real study.
- **Cause.** Every message ignored unknown fields, so that neighbouring releases can talk.
- **Fix.** A submission does not.
- **Test.** `test_an_unknown_key_beside_a_study_is_refused`
- **Cost.** A program that sent keys of its own there gets 400.
