# A late site's patients were cut to the others' one row

**Found by** a tester, with `late_site_with_repeat_stays_is_cut`.

**How it showed.** A late dialysis centre had 28 rows a patient. A secondary effect was 0.036 for 0.051, and 6,500 rows were not counted.

**Cause.** No misfit compared a late site's rows with the plan's limits.

**Fix.** The misfit `rows`: the counted rows fall short of the stated ones, or the limits were rehearsed without many of the rows.

**Test.** `test_a_late_site_that_would_have_changed_the_plan_is_a_misfit`, for `rows`.
