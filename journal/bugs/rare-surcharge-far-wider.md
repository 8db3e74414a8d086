# A surcharge that eight patients had made a formula up to 630 times too wide

Found by a model tester of our second fix for [aimed formulas](divisors-left.md). Script: `rare_product_far_wider`.

- **How it showed.** `price * qty + 0.2 * urgent * price * qty` gave -837 to 803, with no cohort, where the same values stored gave 2.3 to 6.4.
- **Cause.** A product that few patients have was split down to single columns, so it took the highest price times the highest quantity.
- **Fix.** Only its flags are taken out, and the rest is measured together. The study gives 2.2 to 6.6.
- **Test.** `test_a_surcharge_that_a_few_patients_have_does_not_widen_a_formula`, whose two cases failed without it.
- **Cost.** None.
- **The script's form `copay` still fails,** 70 times too wide. A cost times a flag that a few cheap patients have is just `load * hers`, whose range would be her own value: `test_a_rare_flag_of_cheap_patients_does_not_widen_a_formula`.
