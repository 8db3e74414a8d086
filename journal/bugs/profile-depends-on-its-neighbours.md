# A profile's last bit depended on the other profiles in the file

Found when the script `predict_drops_blank_line` failed after an unrelated change. Release 0.3.0 has the same code.

- **How it showed.** An interval's end was -0.16306535636288183 among three profiles, and ended in 186 among four.
- **Cause.** BLAS rounds a row of a product by its place among the rows.
- **Fix.** The product is taken for one profile at a time.
- **Test.** `test_a_profiles_effect_has_the_same_bits_whatever_others_are_asked_for`. Its first form, with 24,000 rows and nine profiles, passed without the fix.
- **Cost.** Not timed.
