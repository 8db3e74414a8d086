# `scale` moved 32-bit values off their thresholds

Found by a model tester of the clients and connectors. Script: `scale_on_single_precision`.

- **How it showed.** 0.30 times 100 was 30.000002. `lvef <= 30` had 9,132 rows for 24,092, and gave +0.016 for -0.124.
- **Cause.** A 32-bit value was widened and multiplied with its rounding error. Derived columns had been mended for this, and `scale` had not.
- **Fix.** Both use `computing.as_written`. It goes by value and not by type, since Stata's floats arrive as doubles.
- **Test.** `test_a_scale_keeps_single_precision_values_on_their_thresholds`
- **Cost.** None.
