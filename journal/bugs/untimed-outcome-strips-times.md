# An outcome that is not timed stripped the other events of their times

**Found by** a tester, with `untimed_outcome_strips_the_others_times`.

**How it showed.** A binary `[outcomes]` section inherited a timed bleed and six timed controls. They became "ever, while followed": -221 per 1,000 for a true 0, and a calibrated risk ratio of 2.08 for 1.

**Cause.** The change dropped `follow_up`, and kept the lists that needed it.

**Fix.** The events go with their times, unless the section lists them itself, and the study's list of changes names them. A variant that reads the main outcome itself as a yes or no keeps them, since the analyst chose that reading.

**Test.** `test_an_outcome_that_is_not_timed_inherits_no_event_without_its_time`.
