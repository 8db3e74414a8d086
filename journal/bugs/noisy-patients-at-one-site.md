# Intervals were too narrow for noisy patients who are mostly at one site

**Found by** a model tester of the fixes to the estimator, as a lead. Script: `noisy_kind one`, with `F=.1`.

**How it showed.** Intensive care had four times the spread, and was 20% of one site and 1% of three others. `predict --site` covered its effect there in 57% of 60 draws, and the network's curve in 85%.

**Cause.** There were three.
- A site sends its squared scores over its own mean variance, which those patients raise. They were pooled as if every site had the same mean, so the variance's slope came out about a third too low.
- A site's curve took the errors of its level and its slopes as independent, though the same few patients drive both.
- The family's ridge shrank the slope, as for [an odd level](odd-level-pulled-in.md).

**Fix.** Each site's squares are multiplied by its fitted mean variance, in four passes. A site's variance gains the covariance of its level and slopes, where that is positive.
Coverage is now 90% at the site and 92% for the network, and 92% and 93% with no effect. Each has a standard error of about 4 points.

**Test.** `test_odd_levels.py::test_noisy_patients_who_are_mostly_at_one_site_get_their_whole_error`

**Cost.** Those half-widths went from 0.79 to 1.06 at the site, and from 1.04 to 1.14 for the network. Other patients' at that site went from 0.32 to 0.36.

**Left.** The network's standard error is 0.57, where the true models would give 0.60. The site's is 0.55, and the site's own rows would give 0.64.
