# An idle site registered a half reloaded table

**Found by** a tester (`idle_site_registers_half_reload`). The fix of R9 caused it. After a reload in 90 batches, an old code was refused as unknown for about 20 s.

**Cause.** Any write made the site run its query. Each partial version doubled the wait for the look that would see the whole table.

**Fix.** The site waits until two polls, five seconds apart, show no write between them. A server that is never so quiet is looked at hourly, as in 0.5.0. Batches with longer pauses can still be registered half way. Waiting for the query's checksum to stand still would serve busy servers too, but would run the query all day on a live table.

**Test.** `test_a_reload_in_batches_is_registered_once_it_has_ended`. `test_a_reload_in_slow_batches_is_not_registered_half_way` is an expected failure. `test_watching_adds_few_queries_in_a_day` required 24 to 35 queries amid unbroken writes, which is this bug. It now allows one, and holds writes every 30 s to the old limits.
