# An admission's `record_id` was taken for the patient, beside `hashed_patient_id`

Found by a model tester of the clients and connectors. Script: `masked_patient_loses_to_record_id`.

- **How it showed.** With several rows an admission and several admissions a patient, the standard error was 0.0052 for 0.0104.
- **Cause.** [An earlier fix](chart-number-displaces-the-identifier.md) ranked every masked name last.
- **Fix.** A masked form of a sure name ranks just after the sure ones.
- **Test.** The last case of `test_a_less_usual_name_does_not_displace_the_identifier`, which failed without it.
- **Cost.** We wrote none, but [`hashed_mrn` then displaced `pid`](masked-chart-displaces-the-patient.md).
