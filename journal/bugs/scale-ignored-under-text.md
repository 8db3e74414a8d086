# A `scale` was ignored for a column under `text`

Found by a model tester of the clients and connectors, as a lead.

- **How it showed.** The column kept the hospital's units, with no message.
- **Cause.** Text returned before the scale was looked at.
- **Fix.** The column is set aside, and the reason names both settings.
- **Test.** `test_a_setting_that_cannot_be_applied_is_not_ignored`
- **Cost.** None.
