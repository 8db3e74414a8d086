# A sample of a patient's stays lowered the risk of readmission

Found by a model tester of combined options. Script: `one_stay_a_patient_halves_readmission`.

- **How it showed.** 0.17 for 0.30, with `rows_per_patient = 1`.
- **Cause.** A stay's chance of being drawn was one over the patient's number of stays, which its own outcome decides.
- **Fix.** Where every episode is a row, the limit keeps her earliest rows in the cohort, which reads nothing later. Storing the rows in order of date would have needed no column, but the history's models would then be fitted on first stays alone.
- **Test.** `test_a_limit_on_rows_keeps_a_patients_earliest_stays_in_the_cohort`
