# An outcome of a series took another event's time

**Found by** a tester, with `series_dates_death_by_the_stroke`, and another with `series_outcome_borrows_the_main_time`.

**How it showed.** `[outcomes.death]` was dated by the stroke's column, though `competing_time` named its own: -187 deaths per 1,000 for a true 0.

**Cause.** A section changes only the keys that it names, so any new outcome inherited `follow_up.time`. Only `follow_up.times` was searched for a better one.

**Fix.** An event takes the time that the study names for it, in `times` or as `competing_time`. It takes the main outcome's only if it reads a column of that outcome, or was a secondary outcome that shared its time.
Otherwise the series is refused, and the message asks for `follow_up.time`. A single study whose outcome is its competing event may not date it in two ways.

If `competing_time` is blank for survivors, it cannot serve as a time of follow-up. The sites' existing check of blank times then refuses that study.

**Cost.** A series whose events really share one column of times must now say so.

**Tests.** `test_an_event_that_becomes_the_outcome_brings_the_time_that_the_study_gives_it`, `test_an_event_with_no_time_of_its_own_is_not_dated_by_the_main_one` and `test_one_event_cannot_have_two_times`.
