# Follow-up that ended a day early left the risk unknown (P16)

**Found by** a simulation, as the list of known bugs says.

**How it showed.** All follow-up ended on day 364 of 365, and the interval allowed for everyone's having the event on the last day.

**Cause.** The allowance did not ask how much time was missing.

**Fix.** If each arm followed most of those with no event into the last tenth of the horizon, the time at risk tells about how much they lack. The interval allows for events at five times the earlier pace in that time. That is an assumption, and a test that everyone takes on the last day would break it. So the check `follow_up` still fails.

To take the whole tenth as missing gave a width of 0.24 even at four times the pace.

**Test.** `test_follow_up_that_ends_a_day_before_the_horizon_still_gives_a_useful_interval`.
