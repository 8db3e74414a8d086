# An honest series on a rare disease was held by a site that only refused

Found by a model tester of the privacy rules. Script: `series_held_by_refusals`. Charging for [refusals](decisions-turn-on-one-patient.md) caused it; 0.3.0 publishes all 20.

- **How it showed.** A site had one patient of the cohort. After 16 refusals it held the other 4 variants for approval.
- **Cause.** Every refusal cost 0.24 of a budget of 4, and a cohort of one singles its patient out.
- **Fix.** With under 10 patients in the cohort, one more cannot reach the least threshold, so the refusal and its count of 0 tell nothing. It is now free.
- **Not chosen.** The tester's idea, to charge once for each cohort, would still hold a series of narrower cohorts. Dividing the cost by a variant's `noise` would undercharge, since the thresholds' noise does not grow with it.
- **Test.** `test_refusals_that_no_patient_could_have_changed_cost_nothing`
- **Cost.** None. A site with exactly 10 such patients is still charged.
