# A variant overwrote another outcome's definition

Found by a model tester of the clients and connectors. Script: `series_variant_redefines_outcome`.

- **How it showed.** "death, strict" was the effect on readmission, -0.093 for a truth of 0.
- **Cause.** The fix for [series-mislabels-outcome](series-mislabels-outcome.md) looked only at the key `outcome`. A variant could also overwrite the derived column behind it, or, as we found beside it, its `follow_up.time`.
- **Fix.** A variant is not run for an outcome whose own definition it would overwrite.
- **Test.** `test_a_variant_does_not_overwrite_what_defines_another_outcome`
- **Cost.** None.
