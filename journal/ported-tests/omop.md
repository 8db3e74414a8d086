# Tests of OMOP cohorts that were restated

| Test | Change | Why |
|---|---|---|
| `test_against_plain.py::test_events_list_the_rows_that_the_columns_show` | The same equalities, on four draws in place of one | The random databases gained visits' ends and tests' results, and its one draw then had no event |

None was deleted.
