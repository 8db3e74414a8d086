# Subtraction between large cohorts was free

**Found by** the list of known bugs: K20.

**Cause.** To save time, the plain sums of a cohort of 250,000 rows were not recorded. Its counts have the same noise as a small cohort's.

**Fix.** The exemption is deleted.

**Cost.** In a replayed week of 200 ordinary studies at a table of a million rows in memory, none was held. The checks took 91 core-seconds in all, and the longest took 5. They grow with the rows.

**What is left.** Sealed sums with under 11 of a site's patients, and repeats: see [open holes](../open-privacy-holes.md).

**Tests.** `test_large_cohorts_with_and_without_one_patient_are_held`. `test_a_large_cohort_is_charged_only_for_sums_that_could_be_aimed` pinned the fault, and
`test_a_cheap_answer_is_charged_whether_or_not_it_could_be_aimed` replaces it.
