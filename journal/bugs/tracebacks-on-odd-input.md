# Odd input gave tracebacks

Found by a model tester of the clients, but for the first, which was a known issue. They had no scripts.

| Input | Cause | Now |
|---|---|---|
| A site's `metrics_port` is in use | The error named neither the port nor the setting | It names both |
| TOML nested 5,000 deep, or with a 5,000-digit number | `tomllib` raises other errors than its own | A message, and exit code 2 |
| `--limit` of 23 digits | `islice` takes a machine word | It lists everything |
| An id or key that is not UTF-8 | It cannot be sent | A message, and exit code 2 |
| An encrypted or deeply nested bundle | `RuntimeError` was not caught | It fails its audit |

**Tests.** `tests/end_to_end/test_odd_input.py`, `test_a_metrics_port_that_is_in_use_is_named`. **Cost.** None.
