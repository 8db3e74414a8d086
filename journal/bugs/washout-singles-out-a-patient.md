# A small OMOP hospital's budget held a week of ordinary studies

**Found by** the list of known bugs: R8. A replay of the benchmark's week at a hospital of 8,000 people held 101 of 252 studies and counts.

**Cause.** Studies of one cohort with different main outcomes differ by the one or two patients who had each before. A week of them truly gave such a patient's arm, age and sex.
The budget also charged a competing death, a criterion's count and a secondary outcome for more than they tell.

**Fix.** Decoys, which are the same in every study of an outcome, hide that difference. The three charges were corrected. [The decision](../budget-over-many-cohorts.md) has the figures, the costs and what is left.

**Tests.** `tests/omop/test_decoys.py`, `test_an_outcome_that_one_patient_has_had_may_be_studied_for_each_estimand` and
`test_a_week_of_studies_of_one_cohort_is_not_held_for_the_one_who_has_had_an_outcome`.
