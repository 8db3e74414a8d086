# A bar failed open when its concept was retired

A tester of 0.5.0 found it (`omop_retired_barred_concept`). The concept's former child was counted and studied. The same followed if its ancestry was away, or its id mistyped.

**Cause.** Barred ids were expanded with no check.

**Fix.** `data/omop/bars.py` needs each to be standard and in the ancestry. Otherwise the site declines every new study, registers nothing new, and names the id in its own log.

**Test.** `test_a_bar_that_cannot_be_applied_closes_the_site` in `tests/data/omop/test_lost_records.py`.
