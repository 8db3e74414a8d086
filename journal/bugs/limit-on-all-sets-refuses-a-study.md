# A limit on all concept sets refused a study that 0.7.0 ran

**Found by** a tester. There is no outside script; `many_ways` in `tests/study/hostile.py` builds such studies.

**How it showed.** 160 covariates each read one set that has about 1,600 windows. 0.7.0 published that study in 28 s. The [limit of 250,000 ways in all](parsers-outgrow-their-text.md) would refuse it.

**Cause.** The limit was needed because a coordinator listed every window of every set. It only asks which sets one rests on, whose records become its episodes, and how far it looks ahead.

**Fix.** Each set has an outline that answers those. It comes from the same criteria, with two stand-ins for each set that they name, so its cost follows the study's text. The windows are listed where a cohort is compiled, in a process that can be killed. The limit is gone.

| Covariates that read the wide set | 0.7.0 | Now |
|---|---|---|
| 160 | Published in 28 s | Published in 12 s, on a machine whose load differed |
| 1,150 | No reply to the submission in 60 s | Accepted in 0.4 s, and declined for the site's memory after 37 s. Another analyst's study took 1 s meanwhile |

**Not taken.** Merging a set's windows into their hull leaves the budget's links as they are, but changes the account of records, and does nothing for a set that reads 1,600 others. A higher limit only moves the refusal.

**Costs.** The limit of 2,000 ways for one set needs the windows. A coordinator counts up to 100,000 of them, and leaves the rest to the sites, which then give the same reason. That reason lost its number, since a site releases none. After a cohort has compiled within `memory_mb`, the node lists the windows again for the budget, as in 0.7.0, and cannot be stopped meanwhile.

**Tests:** `tests/study/test_definitions.py`, which compares outlines with the full lists on drawn sets.
