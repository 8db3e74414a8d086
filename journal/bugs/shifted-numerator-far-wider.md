# A quotient with constants above and below was up to 14,000 times too wide

Found by a model tester of our fix for [a shifted divisor](shifted-divisor-far-wider.md). Script: `both_shifted_far_wider`.

- **How it showed.** `(post - 0.1) / GREATEST(pre - 0.1, 0.1)` was 12,000 to 14,000 times too wide, and divisors with `FLOOR` or `COALESCE` 25 to 30 times.
- **Cause.** Such a quotient took its highest numerator over its lowest divisor.
- **Fix.** The numerator's two terms are divided apart. `FLOOR` counts as a shift, and `COALESCE` as a cap.
- **Test.** Three cases of `test_a_shifted_divisor_is_about_as_precise_as_its_stored_values`, which failed without it.
- **Cost.** None.
- **Still open:** a constant among several columns of the divisor, which is that test's last case. It could aim, and we found no bound for it that one patient does not decide.
