# A sex filled with zeros was trusted in a cohort of both sexes

Found by a model tester of the connectors and clients. Script: `sex_zeros_trusted`. The fix for [sound-hospitals-refused](sound-hospitals-refused.md) caused it; 0.3.0 refuses the site.

- **How it showed.** With `male IS NOT NULL` in the cohort and `male` 0 throughout at one site of three, the effect was -0.015 (-0.024 to -0.005) for -0.05, with no warning.
- **Cause.** We took any mention of the column in the cohort to mean a cohort of one sex.
- **Fix.** `planning/cohort/one_sex.py` tries each criterion that reads only that column on its two commonest values. The column is trusted only if one of them is barred.
- **Test.** `test_a_sex_of_zeros_is_not_trusted_in_a_cohort_of_both_sexes`
- **Cost.** A women's hospital was refused where the cohort bars men only within an OR, until [a later fix](womens-hospital-under-or.md).
