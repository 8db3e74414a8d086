# Adjusting for calendar year biased the risks

Found by a model tester of the estimates. Script: `survival_year_as_covariate`.

**How it showed.** Five years of entry, a three-year horizon and a constant hazard gave a control risk of 0.398 for 0.429.

**Cause.** Two. The hazard implied by the chances of each ending assumed that censoring had a constant hazard too, which an extract's date has not
([the first cause](survival-sicker-lost-sooner.md)). And given the year, the latest entrants *cannot* reach the horizon, so their risk there rests on the
model alone, which nothing said or allowed for.

**Fix.** Endings over exposure bring the bias from -0.04 to about +0.005. For the rest, `site/score/unobserved.py` finds the kinds of patient of whom nobody
is followed to each tenth of the period, with the search that finds closed arms. Each point of the curve allows for any outcome of those who had no event when last seen.

**What failed.**
- I weighed bounding the unseen hazard at three times the model's, which by calculation gives ±0.26 in place of ±0.6. That is no bound, and no more useful.
- The first search asked for a sharp edge. In the script, days are rounded up, so one in 365 of the middle year reaches the horizon, and that blurred the edge beside 40% of
  patients with nobody at all. It allowed 0.18 where 0.66 is right. A wide stretch with nobody now counts whatever its edge.
- Counting any wide stretch under the weights' floor, and not only an empty one, widened the smooth world of the first cause from 0.008 to 0.012.

**Test.** `test_late_entrants_are_bounded_if_the_year_is_a_covariate_and_only_after_they_were_last_seen`.

**Cost.** Such a study's interval is ±0.6, with a warning that names the year and the remedy. Under heavy loss that depends on severity, the sickest end is sometimes bounded too:
at 20 sites of 200 the half-width went from 0.059 to 0.094, and the treated arm's coverage from 82% to 98% (40 draws).
