# Leaving out recent users brought back those who were still on the drug

Found by a tester of the fixes to entry studies, before any release had it. Script: `washout_keeps_patients_on_the_drug`.

- **How it showed.** With `cohort = "NOT lately"`, a lookback of the treatment over days -30 to -1, the cohort grew from 6,000 to 7,600 patients. The effect was -0.13 (-0.14 to -0.11) for -0.20, with no warning.
- **Cause.** Any cohort that read the treatment's records of day -1 lifted the rule `not_already_treated`. A lookback reads the days on which records start, so a 90-day prescription from day -45 passed, and counted as untreated. Writing the rule in `cohort` did not help, since it was dropped as implied.
- **Fix.** `study/omop/earlier_use.py` lifts the rule only if one of the cohort's tests fails for a patient with no such record, and never if the cohort names the rule.
- **Test.** `test_only_a_cohort_that_asks_for_earlier_users_keeps_those_who_go_on`
