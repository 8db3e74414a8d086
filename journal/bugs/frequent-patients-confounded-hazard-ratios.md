# Patients with many rows gave an inert drug a hazard ratio of 1.12

**Found by** a tester, with the script `frequent_patients_confound_hazard_ratio`.

**How it showed.** One patient in 100 had about 30 rows, a higher risk, and the drug more often. The hazard ratio was 1.12 (1.07 to 1.18), beside a risk difference of none.

**Cause.** Each such patient was cut to one limit in her own arm, so the arm with fewer of them was no longer weighted up.

**Fix.** The limits follow [how many rows patients have](../frequent-patients.md). Where one still binds, such patients are lowered alike in both arms, as heavy rows already were.

**Test.** `test_they_confound_no_figure_that_rests_on_weights`.
