# An honest series on a rare disease was held by a site that only refused

Found by a model tester of the privacy rules. Script: `series_held_by_refusals`. Charging for [refusals](decisions-turn-on-one-patient.md) caused it; 0.3.0 publishes all 20.

- **How it showed.** A site had one patient of the cohort. After 16 refusals it held the other 4 variants for approval.
- **Cause.** Every refusal cost 0.24 of a budget of 4, and a cohort of one singles its patient out.
- **Fix.** With under 10 patients in the cohort, one more cannot reach the least threshold, so the refusal and its count of 0 tell nothing. It is now free.
- **Not chosen.** The tester's idea, to charge once for each cohort, would still hold a series of narrower cohorts. Dividing the cost by a variant's `noise` would undercharge, since the thresholds' noise does not grow with it.
- **It was incomplete.** A second tester's `series_held_by_coding_refusal` had the site refuse for a miscoded or missing column, and 4 of 20 were held again. Such a refusal is now charged as if the study had
  no cohort, since so few patients decide nothing. It is not free: a derived column can still be aimed at one patient.
- **Tests.** `test_refusals_that_no_patient_could_have_changed_cost_nothing`, `test_a_refusal_for_a_whole_column_is_not_charged_to_a_cohort_of_one`
- **Cost.** None. A site is still charged if it has exactly 10 such patients, or cannot count them because the cohort's or the treatment's column is at fault.
