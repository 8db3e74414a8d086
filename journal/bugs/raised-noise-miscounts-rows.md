# A site that raised its noise misstated its rows

**Found by** the fault test of renewals, which failed about half the time on `rows_count_once`: "209 rows at hospital_06, which holds 160". It is the longest of the fault tests, so the smallest site neared its budget.

**The cause.** The budget's further noise went on the site's stated rows too, whose deviation rose from 7 patients to as much as 28.
It was also a leak. All studies of one cohort share that draw, so two with different multiples gave the exact count.

**The fix.** The stated rows keep their usual noise. The budget no longer lowers their part of the charge, for its own noise or for a study's `noise`, which never reached them.

**Tests:** `test_a_site_states_the_same_rows_however_far_its_noise_is_raised`, and `test_no_noise_lowers_the_charge_for_the_stated_rows`.
