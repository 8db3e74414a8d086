# An outcome with `stroke = 0` takes the stroke's time (W161)

**Found by** a tester of [the fix for composite outcomes](composite-takes-one-events-time.md), with `zero_test_borrows_the_main_time`. It is in 0.7.0 too.

**How it showed.** Beside a study of `stroke = 1`, a series had the outcome `stroke = 1 OR (bleed = 1 AND stroke = 0)`. Its true effect was 0.159. The estimates were -0.004 and 0.003 in two draws, with no warning, and 0.157 once the section gave its own time.

**Cause.** `_is_kind_of` knows a denial only as the main event's own test under a `NOT`. Any other test of that column, such as `stroke = 0`, passes for narrowing it.

**Fix.** The text alone cannot tell `stroke = 'no'` from `status = 'bleed'`, which rightly shares one time. So an event that reads only the main outcome's columns counts as another code of them. One that reads any other column shares the time only if each way of having it implies a test of the main outcome, as `study/implication.py` decides. A list of denials, such as 0 and "no", would have missed the next spelling.
The cost is that `status = 'bleed' AND severe` must now name its time. The message says which column that may be.

**Tests:** `test_an_event_that_denies_the_main_one_by_its_value_needs_its_own_time` and `test_a_narrower_event_or_another_code_of_its_column_shares_the_main_time`.
