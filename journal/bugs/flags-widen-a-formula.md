# Flags in an honest formula made it 47 to 4,700 times too wide

Found by a model tester of our fix for [aimed formulas](divisors-left.md). Script: `six_flags_far_wider` and `exclusive_flags_far_wider`.

- **How it showed.** `(outpatient + daycase) * bill` was 90 to 175 times too wide, and a quotient plus six flags up to 4,700 times.
- **Cause.** That fix tried every rare mix of flags on everyone, also one that nobody can have. Past 32 mixes it took the highest numerator over the lowest divisor. Our 23 honest formulas had at most one flag each.
- **Fix.** Flags are no longer tried. Only a product that few patients have is bounded by its factors.
- **Test.** `test_flags_in_a_formula_do_not_widen_it`, whose three cases failed without it.
- **Cost.** None.
