# An outcome with a sum, root or absolute value in a quotient was 7 to 48 times too wide

Found by a model tester of the fixes to estimates. Script: `formula_far_wider`.

- **How it showed.** At three sites with 6,000 patients, FIB-4 was 9.4 times as wide as the same values stored, `100 * post / (post + pre)` 47.6 times, and `100 * ABS(post - pre) / pre` 6.7.
- **Cause.** [The fix for small divisors](fence-cuts-small-divisors.md) measures a formula as one column only if it has no constant with which to aim. It knew products, quotients and differences. Any other quotient took the highest numerator over the lowest divisor, and the noise followed that.
- **Fix.** A sum of up to four stored columns, a root and an absolute value give no more aim than a difference does, so they count too (`_factors`). A logarithm does not: `1 / LN(bed / 699.999)` aims. All three formulas are now 1.1 times as wide.
- **Test.** `test_an_ordinary_quotient_is_about_as_precise_as_its_stored_values`, whose four cases failed without it.
- **Cost.** None.
