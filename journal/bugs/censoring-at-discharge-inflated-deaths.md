# Censoring at discharge inflated deaths in hospital

Found by a model tester of combined options. Script: `censoring_at_discharge_inflates_deaths`.

- **How it showed.** Deaths of 0.33 against 0.22, for 0.20 in both.
- **Cause.** A patient who was lost as she left had the time 0, and a death in hospital the time 1. So the dead stood for patients who were known to have lived.
- **Fix.** Both have the time 0.5, at which deaths count first. [The journal](../stays-of-the-patient.md#the-order-of-things-at-discharge) has the other order that was tried.
- **Test.** `test_censoring_at_discharge_moves_neither_deaths_in_hospital_nor_the_first_days_events`
