# A Census that was repeated at every site lost the models

**Found by** the case `many_sites_small_subgroup_fails`: `KeyError: 'odds'` with over 256 sites, a binary outcome, a small subgroup and strong confounding.

**Cause.** So large a network counts only its largest sites, and asks all of them if a subgroup is small there. The second request was made from the header alone, so it had no models and no part "odds".

**Fix.** It keeps the first request's models.

**Test.** `test_a_census_that_is_repeated_at_every_site_still_counts_the_odds`.
