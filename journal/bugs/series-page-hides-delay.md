# A pending series does not say whom it waits for

P35.

- **Found by.** The list of known bugs.
- **How it showed.** "Pending", over an empty plot from -1,000 to 1,000.
- **Cause.** A series' status has no such field.
- **Fix.** Nothing is plotted until there is an estimate. The status now has `waiting_for`, and the page names those hospitals.
- **Test.** `tests/console/test_series_page.py`: `test_nothing_is_plotted_before_there_is_an_estimate`. The names are tested in a browser, in `tests/console/test_acting.py`.
