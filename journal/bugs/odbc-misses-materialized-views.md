# By ODBC, a materialized view counted as absent

A review of 0.7.0's libraries found it (`odbc_misses_materialized_views`). A confounder's table was lost, and the effect was 0.12 for 0.

**Cause.** `INFORMATION_SCHEMA` lists no materialized view.

**Fix.** PostgreSQL's own catalogue is read by every route. In any other engine, each OMOP table that is not listed is tried with a query.

**Test.** `test_a_materialized_view_is_an_omop_table` in `tests/data/sources/test_every_route.py`.
