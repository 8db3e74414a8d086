# A divisor can still be aimed, and an honest one can be far too wide: still open

Found by a model tester of the last fixes to reading, after [two attempts](known-neighbour-lets-a-divisor-aim.md). Scripts: `quotient_aimed_by_zero_flag` and `shifted_divisor_far_wider`.

- **The leak.** `hiv / (icu + 0.001)`, in a cohort where only the chosen patient and one known to have the flag have `icu = 0`. One study's standard error is 0.008 or 0.98, by her flag. 0.3.0 gives 0.0074 for both, since it [cut such values off](fence-cuts-small-divisors.md), which gave wrong means.
- **The width.** `cost / GREATEST(days - 1, 1)` is 29 to 37 times as wide as the same values stored, and `post / GREATEST(pre - 0.1, 0.1)` about 10,000 times. Our second attempt caused this.
- **Cause.** A quotient is either measured to its ends, which two patients can decide, or bounded by its highest numerator over its lowest divisor, which is far out for skewed columns. The choice goes by whether the divisor is shifted towards zero.
- **Why no third attempt landed.** Distrusting any divisor whose least value a constant sets would close the leak, and ruin `post / GREATEST(pre, 1)`, as [the first attempt did](floored-quotient-far-wider.md). We reasoned so, and did not run it.
- **Not tried.** Charging such a study to the budget by its two largest values, so that it is held.
- **Tests,** both expected to fail: `test_a_tiny_constant_beside_a_stored_zero_cannot_aim_a_divisor` and `test_a_shifted_divisor_with_a_floor_is_about_as_precise_as_its_stored_values`.
