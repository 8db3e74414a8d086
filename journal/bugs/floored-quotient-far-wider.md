# A quotient with the floor that the manual advises was 14 to 100,000 times too wide

Found by a model tester of the fixes to reading. Script: `floored_quotient_far_wider`.

- **How it showed.** `100 * (post - pre) / GREATEST(pre, 1)`, and above all a skewed lab's ratio. 0.3.0 is right.
- **Cause.** The first fix for [an aimed divisor](known-neighbour-lets-a-divisor-aim.md) distrusted any divisor that is small for only a few patients, as a skewed lab's is.
- **Fix.** That fix was replaced.
- **Test.** The last two cases of `test_an_ordinary_quotient_is_about_as_precise_as_its_stored_values`.
- **Cost.** None.
