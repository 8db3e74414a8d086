# The new checks on blanks counted patients whom the study leaves out

Found by a model tester of the fixes to reading. Script: `time_blank_outside_cohort` and `blank_event_before_landmark`.

- **How it showed.** Every site refused a study of readmission because those who died in hospital, outside its cohort, have no days from discharge. Likewise for a blank event before the landmark.
- **Cause.** One check read the whole table, and the other began at time zero.
- **Fix.** They read the cohort, after the landmark.
- **Test.** `test_blanks_of_patients_whom_the_study_leaves_out_do_not_count`.
- **Cost.** None.
