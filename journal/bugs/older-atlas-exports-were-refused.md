# Older ATLAS exports were refused, and two keys did nothing

Found by model testers of exports and of protocols. Scripts: `older_atlas_exports_refused`, `outcome_washout_is_ignored`.

- **How it showed.** Definitions with quoted numbers or unpadded dates were refused, and `includeDescendents` was passed over. `outcome_washout_days` left nobody out of a measure.
- **Cause.** The parser took only today's spellings, and ignored an item's unknown keys. Nothing checked that the washout had an outcome to act on.
- **Fix.** A document is respelt before it is read, and a misspelt option is refused. So is a washout that would do nothing, with the lookback to write instead.
- **Test.** `test_older_spellings_give_the_same_definition_and_a_misspelt_option_is_refused`, `test_a_washout_that_would_do_nothing_is_refused`
