# A variant could still replace another outcome, from one column higher

Found by a model tester of the fixes to tables and sites. Script: `series_variant_still_mislabels`.

- **How it showed.** "death, strict" was readmission's effect, -0.099 for 0.
- **Cause.** The fix for [variant-redefines-another-outcome](variant-redefines-another-outcome.md) compared keys. The variant can set another key, so that the outcome's is no longer read.
- **Fix.** The parsed study must still be worked out from all that its outcome's section set.
- **Test.** `test_a_variant_does_not_overwrite_what_defines_another_outcome`
- **Cost.** None.
