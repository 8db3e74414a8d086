# A handful of patients with very many rows counted for less (W62)

**Found by** a simulation of [the fix for frequent patients](../frequent-patients.md). Release 0.6.0 left it partly open, as below. [Stated limits](../stated-limits.md) closed it.

**Cause.** The Census believed only what a dozen patients share.

**Fix.** Profile counts all of a patient's rows, and the Census only twenty. If the gap could matter, the study [is rehearsed](../limits-by-rehearsal.md), and that sees about six patients.

| Of 24,000 patients, these are harmed | Draws | Bias in pooled standard errors: 0.5.0; now | Covers |
|---|--:|--:|--:|
| About 10 with 100 rows | 20 | -1.2; -0.2 | 60; 80% |
| About 4 with 200 rows | 8 | -1.8; -1.0 | 25; 75% |
| A power law up to 3,000 rows, more harmed with each | 8 | -2.7; -0.8 | 0; 62% |

**What is left.** The two or three most frequent patients are always cut. In the last world, 1.5 or 2.5 times the measured limit made no difference. To count them in full would show each one's own outcomes. To allow for any effect in their rows would, by arithmetic, widen such a study by half where they are like the rest.

**Tests.** `test_a_few_patients_with_very_many_rows_count_in_full` passes for eight, and is an expected failure for two. `test_a_handful_of_patients_with_very_many_rows_count_in_full` also has eight, and asks for their cohort's rows within 1%. That is about the noise that hides them, so it passes 10 draws of 20, and its mark is no longer strict.
