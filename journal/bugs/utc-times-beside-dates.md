# Times in UTC were some hours off a plain date

**Found by** testers (W66, in the list of known bugs). Evenings in New York fell on the next day. UTC midnights moved if a tenth of their column had times. Eastern midnights were not whole days apart beside an unused timestamp.

**Cause.** Each was a guess from a share of the rows, with no question where it was unsure.

**Fix.** [One model of stored times](../what-a-stored-time-means.md). Where a study depends on the first two, the hospital is asked.

**Test.** The last three in `tests/data/sources/test_time_zones.py`. The study in `test_evenings_saved_in_utc_keep_their_day_or_are_asked_about` was the same by either reading, so it rightly draws no question. It now depends on the day, and the test requires the question.
