# A code that a reload had just brought was refused for up to an hour

**Found by** a model tester of the clients and connectors (`postgres_new_code_refused`, R9). After a PostgreSQL table was reloaded, `sex = 'other'` was refused as an unknown value, three times in 15 s. It ran once any other study had.

**Cause.** A coordinator checks a study against the registered codes. A site looked at a database only when a study began, or hourly, since each look runs the whole query.

**Fix.** Every five seconds the site asks whether the server has been written to, which reads no table, and runs the query if so. This was once rejected, since a table that is written all day would be registered so often that its noise could be averaged away.
So each new version doubles the wait, up to an hour. A query that takes `t` is also not repeated for `100 t`, so a slow one on a busy server still follows a reload late. A reload that is not one transaction can now be registered half way, until the next look.
Having a refused study make sites look was not built: any typing slip would run every hospital's query.

**Test.** `test_the_codes_that_a_site_registers_follow_a_reload`, `test_watching_adds_few_queries_in_a_day`.
