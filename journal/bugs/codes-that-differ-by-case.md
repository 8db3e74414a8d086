# Two codes that differ only by case were merged in silence

Found by a model tester of the clients and connectors, as a lead.

- **How it showed.** With `m` and `M` mapped to two values, both got the first.
- **Cause.** Text is read without its case, and so were the mapping's keys.
- **Fix.** Such a column is set aside, with the reason. Two spellings with one meaning stay allowed.
- **Test.** `test_a_setting_that_cannot_be_applied_is_not_ignored`
- **Cost.** None.
