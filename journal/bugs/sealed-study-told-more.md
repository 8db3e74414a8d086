# A sealed study told more of a patient than one of 0.4.0 (K11, T12)

**Found by** a review of the tests that were ported to totals.

**How it showed.** Two tests that 0.4.0 passed were expected failures: membership cost 1.66 for 1.35, and a large site's share of an outcome's cost was 0.41 for 0.30.

**Cause.** A site's open part counted and described the same patients as its sealed sums, with the least noise. Counts of events and a site's slopes kept that noise however large the study was.

**Fix.** [One count is gone, and sums on which no effect rests have more noise](../noise-on-what-is-told-twice.md).

**Tests.** `test_no_fact_costs_much_more_than_mu_squared_at_a_small_site` and `test_an_outcome_costs_a_large_site_under_a_third_of_what_it_costs_a_small_one`, with their limits of 0.4.0.
