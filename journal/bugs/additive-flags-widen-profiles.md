# Flags whose effects add up have wide profiles among many modifiers: still open

Found by a model tester of the last fixes to estimates. Script: `additive_flags_profiles_useless`, which **still fails**.

- **How it showed.** Three flags each added 6 points, and two idle categories of eight levels were modifiers too. At four sites of 50,000, a profile with two flags had a half-width of 0.20, against 0.03 in 0.3.0.
- **Cause.** The levels leave the basis no room for the flags' products, so [the allowance for unseen pairs](unseen-pairs-of-flags.md) applies in full.
- **Why it stays.** Without the product, effects that add up give sums like those of an effect that needs both flags, which was covered in 0% of draws with no allowance.
- **Not tried.** A basis with room for more products. That changes every request, and there was no time to measure it.
- **Test.** `test_idle_categories_do_not_widen_the_profiles_of_flags_that_add_up`, an expected failure.
