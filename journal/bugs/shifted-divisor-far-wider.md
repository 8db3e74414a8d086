# A divisor less a constant made an honest outcome 30 to 10,000 times too wide

Found by a model tester of the last fixes to reading. Script: `shifted_divisor_far_wider`.

- **How it showed.** `cost / GREATEST(days - 1, 1)` was 29 to 37 times as wide as the same values stored, and `post / GREATEST(pre - 0.1, 0.1)` about 10,000 times.
- **Cause.** [Our fix for an aimed divisor](known-neighbour-lets-a-divisor-aim.md) bounded any quotient with a shift towards zero by its highest numerator over its lowest divisor.
- **Fix.** The range is that of the quotient without the shift, which cannot be aimed, times the most that the shift magnifies anyone's, which the numerator does not decide. That factor is 2 for both formulas, and 700,000 for the aimed one.
- **Test.** `test_a_shifted_divisor_is_about_as_precise_as_its_stored_values`, whose two cases failed without it.
- **Cost.** Two more passes. Both formulas are now 1.05 to 1.7 times as wide as in 0.3.0, in five cohorts.
