# Decoys were credited with hiding a patient's own traits

**Found by** a review of [the decoys](../budget-over-many-cohorts.md). A washout aimed at one patient was held after 13 to 15 studies with several outcomes, where 0.5.0 held it after 3. No release had it.

**Cause.** The budget took a decoy to move the sums just as the patient does. But she also moves the entries for her own covariates and history, which a decoy lacks.
We left each of 284 patients out of a real summary in turn, and worked out the best reader's squared z-score for the median one.

| Studies with her, and as many without | No decoys | Decoys | Four times their variance |
|--:|--:|--:|--:|
| 2 | 3.4 | 2.3 | 1.6 |
| 7 | 11.8 | 5.9 | 3.8 |
| 40 | 68 | 19 | 11 |

So decoys slow a reader, and do not stop one.

**Fix.** What Table 1's terms add to a summary's cost gets no credit for decoys. With a real summary's cost, the campaign is held after 8 studies, when that reader has 3.8 of the budget of 4. It was held after 14, at 5.6.

**Why not 3.** Three such studies tell under half of the budget, and two outcomes for three estimands are the campaign's first six. A study with hardly any covariates still lasts 13 to 15, since decoys do hide its counts.

**Test.** `test_a_washout_campaign_is_held_once_it_shows_a_usual_patient_through_the_decoys` sets the hold beside that reader.
