# A pending series does not say whom it waits for

P35, in part.

- **Found by.** The list of known bugs.
- **How it showed.** "Pending", over an empty plot from -1,000 to 1,000.
- **Cause.** A series' status has no such field.
- **Fix.** Nothing is plotted until there is an estimate. [A patch](../paths/series-waiting-for.patch) adds the field, and passed the browser's test. It has not landed, since `docs/openapi.json` must be generated again with it.
- **Test.** `tests/console/test_series_page.py`: `test_nothing_is_plotted_before_there_is_an_estimate`. The rest is an expected failure in `tests/console/test_acting.py`.
