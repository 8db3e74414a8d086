# Descendants in an unseen table were lost

A tester of 0.5.0 found it (`omop_descendants_in_absent_table`). The effect was -0.104 for -0.2.

**Cause.** Only the listed ids' domains were checked.

**Fix.** `data/omop/sight.py` checks the domains of the expanded set.

**Test.** `test_a_descendant_in_a_table_that_cannot_be_seen_is_no_no` in `tests/data/omop/test_lost_records.py`.
