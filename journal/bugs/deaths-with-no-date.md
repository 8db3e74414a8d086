# Undated deaths counted as alive

A tester of 0.5.0 found it (`deaths_with_no_date`). Risks fell by 40%.

**Cause.** Such rows were filtered out, and counted nowhere.

**Fix.** Undated deaths and records are counted as losses, and by `site check`.

**Test.** `test_a_loss_leaves_the_site_out_until_the_hospital_accepts_it` in `tests/data/omop/test_lost_records.py`.
