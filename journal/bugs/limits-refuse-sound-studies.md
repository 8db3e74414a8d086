# Studies within the documented limits were refused

Found by a model tester of the clients. Script: `limits_refuse_sound_studies`.

| Refused | Cause | Now |
|---|---|---|
| A negative control of over 200 characters | It was checked as a name | It is a condition, with 20,000 |
| 20 bracketed ORs | The negations that spell OR counted as a level | Only four in a row do |
| Five derived columns that each test a sum | A formula written in place counted as a column, and its steps twice | Named columns count to 8, and all to 32 |
| A derived column's name of 101 characters | Its own limit | 200, as for any column |

The script's fourth part, a horizon variant in a series, was mended with the series' labels.

**Test.** `tests/study/test_limits.py` runs a study at each limit, and refuses one beyond it. **Cost.** None.
