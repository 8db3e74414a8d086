# A sound site with its own mix of patients seemed to mirror the others

**Found by** CI, when method 6 redrew the noise. `test_noisy_patients_who_are_mostly_at_one_site_get_their_whole_error` failed.

**How it showed.** In one of the test's six networks a profile's interval was 4.3 times the oracle's. Over 30 redraws the test failed 10 times, and 7 times with 0.5.0.

**The cause.** The bounds were suspected, but they cut nobody. The site with nearly all of the noisy patients was said to lie apart, so the interval spanned the estimate without it.
Its effect was held to be likelier the opposite of the others' than the same. But "the same" was the others' raw effect, and not what they imply for its patients.

**The fix.** Unless its traits are in doubt, a site's sound reading takes whichever of the two is nearer. The test is unchanged, and fails 1 of the 30 redraws, by an interval that is 0.92 of the oracle's, where 0.93 is needed.
Over 100 draws, coverage is unchanged in seven worlds with swapped or shuffled arms. A sound site lies apart in 23% of `varied-3` and 22% of `varied-4`, against 25% and 26%.

**Test:** `test_an_effect_is_not_mirrored_if_its_patients_explain_as_much`.
