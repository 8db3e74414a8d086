# Sound hospitals that differ were set aside for a lab that they never order

**Found by** the trials of [correcting for a lacking covariate](../correcting-and-carrying.md), which caused it.

**How it showed.** In `varied-never-ordered`, a sound site was left out in 10% of studies, against 8% in 0.5.0. The estimate's error was 1.55 times an oracle's, against 1.26.

**Cause.** The further that suspect sites move the headline, the less proof it takes to set them aside. That move was measured in the headline's standard error, which leaves out true differences between sites. And the estimate was corrected by half of the foreseen bias even where the sites' effects showed nothing.

**Fix.** The move is measured against the spread between sites too. The correction starts from nothing at the prior probability. [The trials](../lacking-among-differing-sites.md) have the gains and costs.

**Tests.** `test_sites_are_not_set_aside_for_a_gap_that_the_spread_between_sites_may_give` and `test_no_estimate_is_corrected_for_a_bias_that_the_gap_does_not_show`.
