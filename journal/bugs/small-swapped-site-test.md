# The test of a small site with swapped arms was allowed to fail

**Found by** the list of known bugs: the eased test T1.

**How it showed.** It was an expected failure that was not strict, so it would have hidden any further loss.

**The cause.** It needs six intervals of six to cover. Over 200 other draws, 4 miss, with 0.5.0 and now. That is what a 95% interval from the two sound sites misses on one side. So about one redraw of the noise in nine fails the test with no fault.

**The fix.** None in the product: the mark is removed, and the test passes as first written. With a binary outcome such a site can still pass (W2).

**Test:** `test_a_site_with_swapped_arms_is_left_out_or_allowed_for`.
