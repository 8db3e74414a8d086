# A site that numbered its classes lower shifted a profile again

Found by a model tester of our fix for [postcodes](postcodes-remove-every-curve.md). Script: `shifted_from_two`.

- **How it showed.** With classes 2 to 4, and one site counting from 0, `predict` gave -0.062 (-0.082 to -0.042) for 0.
- **Cause.** Levels counted as numbered only if the lowest was 0 or 1. We had written that down as a cost, where it was a wrong answer.
- **Fix.** They count if the two lowest are single digits. That profile is now 0.006.
- **Test.** `test_a_site_that_numbers_classes_lower_is_left_out_though_the_first_class_is_absent`, which failed without it.
- **Cost.** None.
