# What a stored time means

**Problem.** Time zones had been patched three times, and a tester then found six more faults, four of them made by the patches. Four readers
(flat and OMOP, files and PostgreSQL) each applied part of the rules. Each rule was one threshold, so one row could flip a column in silence.

**The model.** `data/sources/zones.py` has one function that gives a cell its value, for all four readers and for profiles.

1. A cell with no zone is as written.
2. A cell with a zone is an instant, shown on the hospital's clock. Its written zone matters only as a stand-in for `time_zone`.
3. But if it begins a day in a zone in which its column keeps dates, it is that date.

The only thing learned from the values is which zones those are (`zone_evidence.py`). It has three outcomes:

| Midnights are | Reading |
|---|---|
| Ten times as common as any other time of day | Dates |
| Within twice, plus four standard deviations, of an hour beside them or of two other times of day | Instants |
| In between | In doubt |

A far zone must also show its summer time, and miss by an hour in no more than 0.5% of cells. That is since 09:00 in New York was midnight in
Vladivostok for 94% of one test's dates. Two other things are in doubt: instants in UTC with no `time_zone`, and times with no zone beside one.
A flat table's doubt is tried on each study, which is asked only if the other reading changes it. An OMOP column is asked about if over 1% of its
records would change their day. The new setting `times` is the hospital's answer, and with it the values decide nothing.

**Options.**

- *Each cell alone, with nothing learned from the column.* This was the aim, and it cannot be had. `00:00Z` with the zone of New York is a date in
  `time_zone_moves_plain_dates`, and a true 19:00 in one of 24 cells of hourly times. The controls of `unused_stamp_undoes_eastern_midnights` and
  `omop_midnights_moved_in_some_tables` need Berlin's midnights in UTC to be read with no setting and no question. Not built.
- *Ask about every zoned column.* It would stop sound tables that 0.5.0 read, and fail the same controls. Not built.
- *The above.* More rows can move a column into doubt, but not from dates to instants or back without passing through it, except in a column of a
  few rows.

**Sound columns.** I read 792: eleven zones, twelve daily patterns, two sizes and three ways of saving. All but 22 were right with no doubt, and
those 22 are of 09:00 in Tokyo or 08:00 in Shanghai. Those have the very cells of dates in UTC, and are in doubt. So a flat table that does keep
such dates, at a hospital with no summer time, is asked if the hour would change the study.

**Costs.**

- A hospital whose times truly are in UTC, or whose local times were saved by Spark as if in UTC, is asked once for `time_zone` where 0.5.0 was
  right. Its cells are the same as those of a hospital for which 0.5.0 was wrong. The same goes for a column that is all 09:00 in Tokyo.
- A few percent of plain dates among times that are rounded to the hour look like chance, and are read as instants.
- Without `time_zone`, a time in UTC that is compared only with a fixed date stays in UTC.
- The code is longer than what it replaced, and a PostgreSQL column of dates that is not of type `date` costs one more scan.

## The evidence drafts, and the hospital declares

**Problem.** In 0.6.0 the evidence had the last word. Doses at 21:00 in Los Angeles, saved in UTC, are the very cells of New York's midnights, and were read as the next day's dates in silence (W66).

**Choice.** Every reading that the evidence picks, and that changes a value, is now a [guess](declarations.md). `site check` drafts its line, and results list it until the hospital declares it. `zone_guesses.py` words them.
A doubt that would change a study is still refused. The expected failure of W66, which asked for a refusal, gave way to `test_one_hour_that_is_another_zone_s_midnight_is_listed_until_it_is_declared`.

The plan was to delete the evidence too. I tried two ways.

- *One zone for the whole source, taken only from a column of which 99.5% are its midnights* ([the patch](paths/one_zone_for_the_source.patch)). It added 79 lines and removed 83. Four of the 199 tests of clocks that I ran began to fail: two gave another cohort, and two refused sound tables.
  It also left a new hole, since Sydney's midnights with 1% of true times fit no zone, and fall on the day before. Each repair brought back a rule that I had taken out.
- *No evidence: a column in UTC needs `time_zone`.* It removes about 70 lines and W66's cause. But `run` must go on with a draft, and the only draft left is UTC, which moves every one of Berlin's dates back a day. Refusing would stop tables that the manual of 0.6.0 says are read. Not built.
