# A refusal's count was exact

**Found by** a model tester of the release guards, with `one_arm_count_is_exact`. A site with one arm gave its cohort rounded up to 11, so an analyst at a step read 24 of 24 patients.

**The fix.** The count gets a threshold's one-sided noise in place of the rounding, so it is still an upper bound, and the refusal is charged. See [the rule for decisions](decisions-turn-on-one-patient.md).

**The cost.** Such a site counts against the coverage rule by up to 10 more rows, as before.

**What failed.** A registration's noise, with rounding on top, added about 22 rows a site. That took a small study's share from 81% to 71.5%.

**Test:** `test_a_refusals_count_has_noise_that_only_adds_and_refusals_are_charged`.
