# The postcode 000 removed every curve again

Found by a model tester of our fix for [postcodes](postcodes-remove-every-curve.md). Script: `zip000_kills_predict`.

- **How it showed.** With 2% of `zip3` as `000`, the usual code for a small area, `predict` gave no effect for any of 20 patients.
- **Cause.** Levels counted as numbered if the lowest was 0 or 1.
- **Fix.** The next must be a single digit too.
- **Test.** The case `000` of `test_areas_in_digits_that_differ_by_hospital_leave_the_other_curves`, which failed without it.
- **Cost.** None.
