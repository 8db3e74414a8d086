# Stays are a fact about the patient

Which visits make a stay, and which of an outcome's visits are transfers?

## The problem

0.7.0 built the entry stay from whatever the study's sets named: the entry set's episodes as refined, and every visit of any outcome that shared one concept with it. So one more outcome could move the discharge (0.18 against 0.10, for 0.20 in both), a diagnosis was its own discharge, and a refined stay ended at its first transfer. Transfers were then deleted from the matches, so a measure of days needed an exception, which let them back into a count.

## The design

`data/omop/stays.py` reads the visits itself, by their kind alone, and `transfers.py` marks an outcome's episodes without deleting them. Outcomes and counts pass over a marked episode. Lookbacks and measures of days still read it.

| Choice | Other way | Why |
|---|---|---|
| A visit's stay is made of its own set's kinds | Always the whole hospital stay | That was my first plan. It would end the study of readmission to intensive care, which 0.7.0 got right. `during = "admission"` asks for the whole stay |
| An outcome that includes 9201 goes by the stay with all admissions that follow it | Join the entry stay with each outcome's own visits | Two tables serve any number of outcomes, in any form. An ATLAS episode's last day is an exit rule, and no discharge |
| Whether visits join across a night goes by each visit's kind | By whether the set holds an admission, as before | An emergency set holds 262, as sites ask. It then lost the admission on the next day |
| From discharge, an event outside a stay is no day 0 | Refuse an entry that is no visit | Only a site's vocabulary knows a set's domain, and "sepsis, followed from discharge" has a sound meaning |
| In a later stay, an outcome's first visit counts | Only the stay's first visit | The diagnosis that defines the outcome may come with the second |

These were weighed by reasoning, and only the first column was built. In 0.7.0, 11 of the 16 generated cases of `test_further_outcomes_change_no_others_patients_days_or_stays` fail.

## The order of things at discharge

Three things happen before day 1: censoring in hospital, death in hospital, and censoring as a patient leaves alive. These are one draw of 8,000 patients, 60% of whom are lost as they leave. The horizon is four days, and two thirds of the bleeds are on day 1.

| Time of a death in hospital, and of censoring at discharge | Death, for 0.20 | Bleed, for 0.40 |
|---|--:|--:|
| 1 and 0, as in 0.7.0 | 0.39 | 0.29 |
| 1 and 1 | 0.20 | 0.26 |
| 0.5 and 0.5, which was kept | 0.20 | 0.38 |

Whole days would have been simpler, but they take those who were lost to have come through day 1. Censoring in hospital keeps the time 0. That is exact only if those who die have stayed as long as those who leave, since the weights do not know the length of a stay.
