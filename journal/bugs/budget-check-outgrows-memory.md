# The budget's check outgrew a site's memory

**Found by** a model tester of the hospital's controls, with `budget_check_outgrows_memory`. After 70 honest studies with 32 subgroups, a site of 16,000 rows held 1,290 MiB, and each study took 20 to 40 s. The regression had a row for every sum of the month.

**The fix.** It takes at most 768 sums: the most precise half, and the latest of the others, which get the precision of all that they stand for. Patients go through it in slices. The same 80 studies now need 272 MiB, and about a second each.

**The cost.** Past 768 sums the exposure is an estimate. A campaign spread thinly over subgroups and then buried under others is undercharged, and a series after a heavy month is overcharged. The budget of all analysts together only drops the excess.

**Tests:** `test_a_month_of_studies_with_many_subgroups_is_checked_in_bounded_memory`, and the one after it.
