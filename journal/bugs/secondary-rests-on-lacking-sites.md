# An outcome that only a lacking hospital records was far off, unremarked

**Found by** a tester of 0.7.0, with the script `secondary_rests_on_sites_that_lack_its_confounder`.

**How it showed.** A bleed had 0.18 (0.15 to 0.22) for 0, and no warning named the covariate.

**Cause.** The allowance was sized by the hospital's share of all rows, and the warning read the main outcome alone.

**Fix.** The allowance uses [each site's share of each figure](../shares-of-a-figure.md). No site has both the covariate and this outcome, so the data cannot give the answer, nor show a bias that is larger than the usual guess. The guess is therefore doubled there, which is a judgement. The script now gives 0.17 (-0.05 to 0.40), with a warning that names the covariate and the outcome.

**Test.** `test_an_outcome_that_only_a_lacking_site_records_allows_for_that`.
