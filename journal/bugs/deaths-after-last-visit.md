# Deaths just after observation ended were dropped

A tester of 0.5.0 found it (`deaths_after_last_visit`). Mortality was 0.01 for 0.14.

**Cause.** Follow-up is censored at the period's end, and nothing counted what that cost.

**Fix.** `data/omop/losses.py` counts the deaths that bunch after the end, beyond the steady rate of those who have left. Too many leave the site out. Extending only the dead's periods would overstate mortality, so that is not done.

**Test.** `test_a_loss_leaves_the_site_out_until_the_hospital_accepts_it` in `tests/data/omop/test_lost_records.py`.
