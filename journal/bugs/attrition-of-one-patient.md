# A count of lost rows covered one patient

**Found by** a model tester of the release guards, with `attrition_of_one_patient`. A patient with 150 rows showed as 165 lost.

**The cause.** Score applied the rule of 11 to rows. **The fix.** Attrition, unknown outcomes, those followed to the horizon, further events, overlap and the histogram are 0 unless enough patients have those rows, by [the rule for decisions](decisions-turn-on-one-patient.md).

**Test:** `test_one_patients_many_rows_are_not_counted_as_lost`.
