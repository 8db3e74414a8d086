# Follow-up was called short where nearly everyone had an event first

**Found by** a model tester of the estimates.

**How it showed.** About 97% had the event or a competing one before the horizon, and the rest were censored early. `follow_up` failed, and advised an earlier horizon. The estimate was right.

**Cause.** The check took the share followed among those with no event, however few they were.

**Fix.** An arm in which under 5% had no event cannot fail it. The same share already keeps such a site from being refused. Methods 1 to 3 are unchanged.

**Test.** `test_survival.py::test_follow_up_is_not_short_where_nearly_everyone_has_an_event_first`

**Left.** With over 5% censored the check still fails if nobody reaches the horizon, even where nobody would have. A summary does not hold the share that would.

**A lead that did not repeat.** The same tester saw two of five negative controls covered in 88% and 91% of 43 studies. In 300 more of its random studies, the five were covered in 99%, 96%, 96%, 97% and 97%.
