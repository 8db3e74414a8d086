# A blank end of observation dropped everyone still enrolled

A tester of 0.5.0 found it (`open_observation_periods`). Risks were 0.22 and 0.25 for 0.06 and 0.10.

**Cause.** Only periods whose start was known to precede their end were kept.

**Fix.** `data/omop/periods.py` ends a blank, infinite or far end where the site's records end. A first version counted deaths among those, and ran a month too long beside a registry.

**Test.** `test_a_period_with_no_end_lasts_as_long_as_the_data` in `tests/data/omop/test_lost_records.py`.
