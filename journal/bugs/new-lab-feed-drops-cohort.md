# A feed that began late cost most of the cohort

A tester found it before any release had it (`new_lab_feed_drops_cohort`). 756 of 12,000 patients were left.

**Cause.** An outage in any table of the history broke prior observation.

**Fix.** If no set of the study needs the table, and it begins late or most patients would be lost, the site counts as lacking that domain. Nor does it count as adjusting for it, which at first made the interval four times as wide.

**Test.** `test_a_feed_that_was_added_later_costs_no_patient_and_counts_as_lacking` in `tests/data/omop/test_outages.py`.
