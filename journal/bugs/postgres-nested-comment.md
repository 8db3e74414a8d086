# A nested comment after a query's semicolon stopped a site

Found by a model tester of the connectors.

- **How it showed.** A query that ended in `; /* AND a /* b */ c */` failed with a syntax error at the semicolon.
- **Cause.** The query becomes a subquery, so what ends it is cut off. A comment was taken to end at the first `*/`, but PostgreSQL's comments nest.
- **Fix.** `postgres.py: _comment_end` counts the depth.
- **Test.** `test_a_query_may_end_in_comments`
- **Cost.** None.
