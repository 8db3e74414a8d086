# An outcome with `stroke = 0` takes the stroke's time (W161, open)

**Found by** a tester of [the fix for composite outcomes](composite-takes-one-events-time.md), with `zero_test_borrows_the_main_time`. It is in 0.7.0 too.

**How it showed.** Beside a study of `stroke = 1`, a series had the outcome `stroke = 1 OR (bleed = 1 AND stroke = 0)`. Its true effect was 0.159. The estimates were -0.004 and 0.003 in two draws, with no warning, and 0.157 once the section gave its own time.

**Cause.** `_is_kind_of` knows a denial only as the main event's own test under a `NOT`. Any other test of that column, such as `stroke = 0`, passes for narrowing it.

**Why it is open.** A fix also moves `died = 1 AND stroke = 0` to the competing time, which changes a request, and it was found after requests were settled for the release. The text alone cannot tell `stroke = 'no'` from `status = 'bleed'`, which rightly shares one time. So the likely fix is to share a time only where the outcome implies the main one.

**Test:** `test_an_event_that_denies_the_main_one_by_its_value_needs_its_own_time`, which is expected to fail.
