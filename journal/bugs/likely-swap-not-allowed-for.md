# A small hospital's swapped arms were allowed for only when nearly sure

**Found by** the list of known bugs: W2.

**How it showed.** With one of three hospitals of 150 swapped, 66 of 100 intervals covered.

**Cause.** A site lay apart or it did not. Just under the threshold, the interval took it at its word.

**Fix.** The interval allows for a swap [in step with its probability](../likely-swaps.md). Now 82 cover, so **it is not mended in full,** and `test_a_small_site_with_swapped_arms_is_allowed_for` stays an expected failure. It is no longer a strict one, since it passes on some draws.

**Tests.** `test_a_swap_is_allowed_for_only_where_it_is_likely` and `test_that_allowance_covers_studies_in_which_a_small_sites_swap_is_not_sure`.
