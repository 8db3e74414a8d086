# A later body mass index, adjusted for the first, was 4 to 9 times too wide

Found by a model tester of the clients and connectors. Script: `bmi_outcome_far_wider`.

- **How it showed.** `weight_1y / (height * height)` at four sites of 1,000 gave -0.42 to 0.28, where the same values stored gave -0.18 to -0.01. 0.3.0 is right.
- **Cause.** A covariate shares `height` with the outcome, so the study counted as one whose models could foresee everyone but a chosen patient, and its labels were blurred.
- **Fix.** A product or quotient with a column that no covariate reads, and in which enough of the cohort differ, cannot be foreseen so. It is now as wide as the stored values.
- **Test.** `test_a_later_body_mass_index_can_be_adjusted_for_the_first`, which failed without it.
- **Cost.** None.
