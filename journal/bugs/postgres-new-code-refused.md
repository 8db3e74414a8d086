# A code that a reload has just brought is refused for up to an hour: still open

Found by a model tester of the clients and connectors. Script: `postgres_new_code_refused`, which **still fails**.

- **How it showed.** After a PostgreSQL table was reloaded, `sex = 'other'` was refused as an unknown value, three times in 15 s. It ran once any other study had.
- **Cause.** A coordinator checks a study against the registered codes. A site looks at a database only when a study begins, or hourly, since each look runs the whole query.
- **Not fixed.** A refused study would have to make sites look, so any typing slip would run every hospital's query. No answer is wrong, and a dry run of any study, or restarting the site, brings the codes up to date.
- **Test.** `test_the_codes_that_a_site_registers_follow_a_reload`, an expected failure.
- **Also weighed, and not built.** Watching the server's counters of changed rows, and looking when they move. A table that is written all day would then be registered far more often than hourly, and many registrations average their noise away.
