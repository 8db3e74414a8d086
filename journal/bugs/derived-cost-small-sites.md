# A rare derived cost was set to zero at small sites

**Found by** a model tester of the statistics, with `derived_cost_small_sites`. Forty sites of 200 gave -29 (-74 to 15) for -299.

**The cause.** A formula for which ten or fewer patients differed was made constant, in silence. **The fix** is [the fixed fence](noise-scale-reads-one-patient.md): the values are kept, under noise on a bound that those patients do not set. The script now gives -467 (-664 to -270).

**Test:** `test_a_derived_cost_that_few_have_at_each_site_keeps_its_mean`.
