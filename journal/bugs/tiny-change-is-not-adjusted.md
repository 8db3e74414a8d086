# A covariate that was tiny on the network's scale was not adjusted for

**Found by** a model fixer, following the lead in [late-site-refuses-a-derived-count](late-site-refuses-a-derived-count.md).

**How it showed.** The covariate `after - before` was 0 or blank at the sites that planned the study, and small at a late one. That site was never refused in 32 trials, as the lead had feared.
It was included, 8 to 11 standard errors out. A stored change in units 2,000 times larger did the same at a site that was on time.

**Cause.** A site takes its own scale if its spread is twelve times off, but not if its median is the network's or its spread is 0. A change has a median of 0 in any units, so its values fell on one code.

**Fix.** A site also takes its own scale if the values that differ from its median are twelve times too close to it. The late site is now within 1.5 standard errors in all 16 trials with zeros or blanks elsewhere.

**Test.** `test_late_sites.py::test_a_change_that_is_tiny_on_the_networks_scale_is_adjusted_for`.

**Cost.** Such a site is named by the `coding` diagnostic, as for other units, though at a late site it was the plan's scale that was wrong.
