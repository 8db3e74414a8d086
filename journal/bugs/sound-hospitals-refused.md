# Hospitals with other patients were refused as miscoded

Found by a model tester of the statistics. Scripts: `maternity_hospital_refused`, `childrens_hospital_refused`,
`recent_joiner_refused`, `severity_score_refused`, `true_zeros_refused`. A model tester of borrowing found the women's hospital.

| Hospital | How it showed, and why | Fix |
|---|---|---|
| Maternity | Ages of 30 ± 5.5 among 65 ± 14 are as kilograms among pounds, so `age >= 18` failed the study | A column named as an age needs a factor of 5, as a time does, also as a covariate. No column is refused if converting it would move under 3% of a cohort |
| Newly joined | One year of follow-up among ten was "other units" | Units leave the share of events alone. A site stays if that share differs by over the square root of the factor, the same way |
| Children's | Infants are its sickest, so its outcome was "the other way round" | A covariate on which half of the cohort lies 2 spreads to one side is held fixed in that check |
| Trauma | The Injury Severity Score "holds codes" | The jumps must remain once the other covariates are taken out, against each value's own variance |
| Small ones | They could not show 11 zeros, so they voted that 0 days at home is impossible | A site votes only if it would expect 20 zeros. A round sum such as 45,000 is no code either |
| Women's | It "lacked" `male`, and a cohort of women refused it | A column named as a sex may be the same for everyone, if the cohort tests it |

**Names.** For the first and the last, the values are those of the miscoding exactly, so no rule on values can do it. Text
`F`, or `female` = 1, already passed for everyone.

**Wrong guesses.** The children's script already passed once their ages were no longer rescaled, but with age as the only
covariate the hospital was still refused among six sites. Counting zeros from the quantiles alone halved them, and let a pile of 30 in 1,500 pass.

**Counts.** `python -m benchmarks.unlike_hospitals --draws 2` runs nine studies on nine kinds of hospital, among 3 and 6 sites.
Before, 20 of 324 left a sound site out: 12 maternity, 4 women's and 4 newly joined. Now none does. The mixes are model-written,
and were written beside the fixes.
`python -m benchmarks.accuracy.refusals --seeds 1` left out none of 856 synthetic sites, and none of 3,299 in the three public data sets.

**Test.** `tests/cohort/vetting/test_unlike_hospitals.py`

**Partly undone.** At first the name was trusted in every study. A sex filled with zeros then left its confounding in the estimate with no warning, which 0.3.0 had caught, and
that is worse than leaving a women's hospital out of a subgroup by name. The count of 324 studies is from before this.

**Cost.** These now pass: follow-up in weeks at a site that also has under 38% of the usual events;
zeros for unknown where all the other sites are too small to show as many; a reversed outcome that only a far-off covariate shows.
