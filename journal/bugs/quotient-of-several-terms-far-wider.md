# Ordinary quotients of several terms are 25 to 1,250 times too wide: still open

Found by a model tester of the last fixes to the estimates. Scripts: `formula_far_wider` and `cohort_range_far_wider`, which **still fail**.

- **How it showed.** The proportion of days covered, `LEAST(supply, days) / days`, was 500 to 630 times as wide as the same values stored, and `GREATEST(psa0 - psa1, 0) / psa0` over 1,000 times. Excess weight lost among the obese was 84 to 326 times, and a logarithm's slope 44 to 73. The intervals cover, and 0.3.0 is narrow.
- **Cause.** The noise follows the highest numerator over the lowest divisor. The last two were 1.1 to 1.7 times as wide before [our fixes for aimed formulas](divisors-left.md). Excess weight has a divisor near zero outside its cohort. The slope is from [the fix for cut quotients](small-divisor-cut-in-a-cohort.md), which takes that bound from the cohort's single columns where the table gives none.
- **Why that fix stays.** Without it, other quotients were biased in narrow intervals, which is worse.
- **Not tried,** for want of time. Measuring a capped numerator with its quotient.
- **Test.** `test_a_quotient_of_several_terms_is_about_as_precise_as_its_stored_values`, an expected failure.
