# A formula's quantiles showed one patient

**Found by** the mender of [lookbacks' scales](scales-read-one-patient.md), as K31, and widened by a tester. It has no outside script, and was shown on a site's own answer, in one process.

**How it showed.** Profile describes a narrow cohort's columns from one secret sample. Of 10 pairs of formulas that differ only if one patient has HIV, some pair's spreads differed for 9 of 10 secrets if she had it, and for none if not.
One formula was enough too. An outer cut is rounded by a gap that reaches the least value, so taking 1e6 off her value rounded the lowest quantile to 0.

**The fix.** A derived covariate's quantiles and spread come from a sample of its own, of half of the values, whose five at each end are drawn in. The budget charges 0.2 for it. More noise does not lower that.

## The options

Each figure is mu squared for a patient who is moved from one tail to the other. It is from a linear reader who knows all other values, on held-out draws, for six or eight sets of lognormal values.

| Option | 32 to 40 patients | 60 | 200 | 2,000 |
|---|---|---|---|---|
| A fresh 95% for each formula, charged in full ([the patch](../paths/formulas-charged-in-full.patch)) | | | 0.9 to 2.4 | 0.3 to 1.0 |
| A fresh half | 0.5 to 3.1 | 0.2 to 1.4 | 0.1 to 0.4 | 0.06 to 0.2 |
| **A fresh half, with its ends drawn in** | 0.13 to 0.5 | 0.07 to 0.17 | 0.07 to 0.14 | 0.04 at most |

The first would need a charge of about 1.5, which holds a product with a rare flag after two studies. The second showed the fault in the rounding. The last row also has patients who are moved down.

**The cost.** A formula that under 11 patients can move, such as a product with a rare flag, is held after 9 studies, where it was 18. The budget cannot tell that such a column gets no quantiles. A small cohort's formula has coarser tails, and under about 200 patients a smaller spread. Widths were not measured.

**Left (K31).** An OMOP cohort's lookbacks and a table's own columns still share one sample, and their extremes still set the rounding. Continuous outcomes' formulas are as they were too, since their bounds need the tails, so one far value still shows in their rounding. Drawing in their ends was tried and dropped: it took `test_neighbours_whose_values_are_known_do_not_let_a_divisor_aim` past its limit, with 0.36 for 0.35, or 0.39 with a fresh 95% too. It was 0.05 before. Why was not traced. A cohort of about 30 tells twice what is charged.

**Tests:** `test_the_quantiles_of_two_columns_do_not_show_the_one_patient_between_them`, `test_one_far_value_does_not_set_the_rounding_of_a_formulas_quantiles`, and the campaign "its quantiles". What is left: the second's case of an outcome, and `test_the_quantiles_of_two_lookbacks_do_not_show_the_one_patient_between_them`.
