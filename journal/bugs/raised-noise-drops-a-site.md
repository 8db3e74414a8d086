# A site that raised its noise was dropped

**Found by** the fault test of a narrow link, whose check `faults_drop_no_site` failed. The smallest sound site had neared its budget, and asked for more noise on its outcomes.

**The cause.** Sites that ask for a far higher floor get a total of their own. That site's was too small to open, so it was listed as having too few patients, though it had paid for the study.

**The fix.** Only a site's policy sets it apart. One total with the higher noise has less of it than two totals would. Its floor is higher too, as it already was when the other sums' noise was raised.

**Test:** `test_only_its_policy_sets_a_site_apart`.
