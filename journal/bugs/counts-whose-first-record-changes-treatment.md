# A count is biased if its first record prevents or ends the treatment

Open, as W141 and W142. **Found by** a developer, as what is left of [early events in a grace period](grace-loses-early-secondary-events.md) and of [measures that were lost](measures-lost-with-their-events.md). It has no outside script.

**In a grace period (W141).** Three in ten bleed on day 1, and none of them starts afterwards. With bleeds kept out of the covariates, the difference in their count was -0.38 for 0 in each of four draws, with an interval of 0.02 on each side.
A time or an `any` keeps the weights of the day that settles it. No one record settles a count, so it takes the last day's, and nobody who bled stands for those who never start.

**On treatment (W142).** One in ten bleeds, and three quarters of those then stop the new drug. The true difference is 0.

| Hospitals | Difference, in three or four draws |
|---|---|
| 10 of 400 | -0.022 to -0.024, and each interval just held 0 |
| 20 of 120 | -0.067 to -0.071 |
| 20 of 80 | -0.076 to -0.084 |
| 30 of 60 | -0.092 to -0.102 |

Each site [tests for itself](../measures-are-followed.md) whether a record sways loss, and a tiny one has too few records to see it.

**Not fixed.** No fix was built for either.

**Tests.** `test_a_count_is_not_lowered_by_the_starts_that_its_first_record_prevents` and `test_tiny_sites_count_the_records_that_end_a_treatment`, which are expected to fail.
