# `same_day_events_are_censored` (W79) and `negative_times_hide_events`

- **Found by** model testers.
- **How they showed.** A risk of 0.283 for 0.302, and a difference of -0.172 for -0.125.
- **Causes.** A date less a timestamp was negative on the same day. A negative time is censored at zero, and a tenth of events could have one unasked.
- **Fix of the first.** A date less a timestamp is whole calendar days. The risk is now 0.3016 for 0.3019. A column holds dates if most of its values are midnights, and `LEAST` and its kin pass that on. Judging each row alone would have cut the differences of true timestamps that fall on midnight, which is one in 24 if they are rounded to hours. Raising a negative difference to 0 would have left `discharged - admitted >= 2` a day out.
- **A wrong turn.** At first I took a timestamp less a date by calendar day too, and comparisons. That broke hours since the start of a day, as in `(left - came) * 24`, which three tests of time zones read. Those keep the date's midnight, as in SQL.
- **Fix of the second.** No data can say when such an event happened, so the site asks. It does so once events with negative times exceed the other rows' share by half the standard error of the events' count. A fixed share would let a large site hide several standard errors.
- **What is left.** A site cannot ask about fewer than 11 to 21 patients, since the refusal would show them.
- **Tests.** `test_a_date_less_a_timestamp_is_whole_days`, `test_a_few_events_with_negative_times_are_asked_about`, and `test_negative_times_that_ignore_the_ending_are_not`.
