# A hospital's ratios ignored the imbalance that strata leave

**Found by** a tester of 0.7.0, with the script `strata_leave_hospital_ratios_confounded`.

**How it showed.** Each of two hospitals had a hazard ratio of about 1.10 (1.07 to 1.14) for a true 1.

**Cause.** A site's own sums have no part for the imbalance, since its difference is adjusted by the outcome's model. Its hazards are only weighted.

**Fix.** The gap between a site's weighted curve and its adjusted risks is its imbalance, so no new sum is needed. That gap is drawn towards the network's imbalance as far as it is noise. It moves the interval, and its error is added. The script now gives 1.10 (0.95 to 1.11).

**Test.** `test_each_hospitals_ratios_move_by_its_imbalance`.
