# One misfiled record ended everyone's follow-up

A tester found it before any release had it (`one_stray_record_ends_follow_up`). 2,962 of 8,000 patients were left.

**Cause.** Any table with a record of the outcome had its outages applied.

**Fix.** Only tables that hold over 2% of a set's patients, and over 20, do.

**Test.** `test_a_stray_record_brings_in_no_other_table_s_outage` in `tests/data/omop/test_outages.py`.
