# `hashed_mrn` was taken for the patient, beside `pid`

Found by a model tester of the last fixes to the estimates. Script: `masked_mrn_displaces_patient`.

- **How it showed.** Each person had several charts. The standard error was 0.0072 for 0.0109, or the study failed.
- **Cause.** [Our fix](masked-patient-loses-to-record.md) ranked every masked sure name before `pid`.
- **Fix.** Undone for a record number. A masked name of a person still comes first.
- **Test.** The case `pid` and `hashed_mrn` of `test_a_less_usual_name_does_not_displace_the_identifier`, which failed without it.
- **Cost.** `hashed_mrn` loses to an admission's `record_id` again, which is that test's expected failure.
