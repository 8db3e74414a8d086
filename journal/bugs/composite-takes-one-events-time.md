# A composite outcome of a series took the time of one of its events

**Found by** a tester, with `composite_borrows_one_events_time`. It is in 0.7.0, and the [first fix](series-outcome-takes-anothers-time.md) left it.

**How it showed.** Beside a study of stroke, `[outcomes.either]` with `outcome = "stroke OR bleed"` dated each bleed by the stroke's column, which for most is the end of follow-up. Nothing warned of it.

**Cause.** An event counted as a kind of another if the two read any column in common.

**Fix.** Every branch of an OR must read such a column, and a test that denies the other event does not count. Otherwise the series is refused until it gives `follow_up.time`.

The event must also read all the other's columns. `bleed AND severe` is no kind of `stroke AND severe`, and the time to `stroke OR bleed` does not date a bleed that follows a stroke.

**Tests.** `test_an_event_with_no_time_of_its_own_is_not_dated_by_the_main_one` and `test_an_event_that_shares_only_a_part_of_the_main_one_needs_its_own_time`.
