# A truly costly centre was taken to have other units

**Found by** a tester of the fix for P7 (`costly_centre_taken_for_other_units`). It was in no release. Transplants at 70 times the usual cost were cut, and the result was -302, give or take 135,000, for -4,497.

**Cause.** A site whose spread was 20 times the usual one had no say in the default bounds.

**Fix.** That now takes 200 times, so the fix for P7 is undone below that. **This only moves a threshold.** A site in cents is still refused by the check of units, unless only its cohort's rows are in cents.

**Test.** `test_a_centre_whose_transplants_cost_seventy_times_as_much_is_not_cut`.
