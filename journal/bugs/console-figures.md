# The console rounded ratios to 0, and showed stale figures

Found by a model tester of the console, in a browser. It has no script.

| How it showed | Cause | Fix |
|---|---|---|
| A risk ratio of 0.109 read "0 (0 to 3,579)", and 1.0030 read "1.00" in a series | Places came from the interval's width, or were fixed at two | One function for every ratio, with two digits at least for each end |
| An open series page kept version 1 | It refreshed only while pending | It refreshes while any study may get a version, and shows which it has |
| `console SERIES_ID` gave a 404, and a search for it nothing | Only studies were looked up | Both know series |
| Search results went stale | That page must not refresh under the typist | It says when it was loaded |
| A series' warnings cited ranges that it did not show | They were not in its figures | The warning gives the range |
| No axis if the first study failed; "and 9 more"; no notice of a newer version in print | | Each is shown |

A date covariate still reads as days since 1970 in Table 1, as the manual says. An estimate does not record that a column is a date.

**Tests.** `tests/console/test_series_page.py`, and `tests/end_to_end/test_series.py` for the addresses.
