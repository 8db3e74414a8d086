# One noisy count made an outcome's bounds 130 times too wide

**Found by** the list of known bugs: W11, the sixfold error of small sites in the case `family`.

**How it showed.** In 31 of 32 draws borrowing helps. With seed 50006, small sites' own estimates ran from -112 to 89, for a truth near -0.8, and their borrowed ones from -22 to 28. The benchmark compared those with an analysis that has no noise.

**The cause.** Borrowing had no part in it. One empty bin of Profile's histogram of distances drew 4.9 deviations of noise, and 4.7 were enough. The lower bound became -8,200 where it should be 28, and all noise follows the bounds.

**The fix.** A bin more than two doublings past the rest of the tail needs 6.5 deviations. Little is lost, since the Census counts far values again with less noise, and widens bounds by up to 256 times.

**Tests:** `test_a_far_count_that_noise_could_have_made_does_not_widen_the_bounds`.
