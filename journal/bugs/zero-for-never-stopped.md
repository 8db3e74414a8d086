# A 0 for "never stopped" hid every event

**Found by** a tester, with `zero_for_never_stopped_hides_events`.

**How it showed.** An export filled the blanks of `days_to_stop` with 0. All who stayed on treatment were censored at once, and risks of 0.15 and 0.30 came out as 0, with no warning.

**Cause.** The check of such columns knew only negative codes.

**Fix.** The site also asks when over a tenth of the times are 0 and next to nobody stays on treatment to the end of follow-up. A pile at 0 alone is no sign, since a single dose gives one. The data cannot tell which zeros are true, so no estimate can be right.

**Test.** `test_zero_for_a_treatment_that_never_ended_is_asked_about`.
