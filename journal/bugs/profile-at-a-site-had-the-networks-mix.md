# `predict --site` was for the network's share of a subgroup

**Found by** a model tester of the estimates. Script: `predict_site_other_mix`.

**How it showed.** A drug worked only in diabetes, which was a subgroup and no modifier. One site had 70% diabetes and the others 15%. Its women got -0.050 (-0.069 to -0.031) for -0.107.

**Cause.** A subgroup's flag that a profile leaves open was filled in from all the sites' patients, at a site too.

**Fix.** It is filled in from that site's, with 200 patients' worth of the network's covariances, so that a small site has its own mean and steady slopes. Those women now get -0.116 (-0.134 to -0.099).
With Fourier features, a subgroup that the modifiers decide is as it was, since the features hold its step.

**Test.** `test_profile_populations.py::test_a_profile_at_a_site_is_for_that_sites_share_of_a_subgroup`

**Cost.** None measured.
