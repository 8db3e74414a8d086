# `readmitted_on - discharged <= 30` weighted for those who never came back

Found by a model tester of the estimates. Script: `outcome_mostly_blank_no_warning`.

- **How it showed.** 68% of outcomes were missing, the risk was 29.5% (28.1 to 31.0) for 10.8%, and the effect 2.5 times too large, with no warning.
- **Cause.** A comparison with a blank is unknown, as documented, and the check for blanks that decide an outcome looked only at `AND` and `OR`.
- **Fix.** A site refuses an outcome or control that a blank date leaves unknown for over a tenth of its cohort, and gives both remedies.
- **Test.** `test_an_outcome_that_is_unknown_for_want_of_a_date_is_ambiguous`.
- **Cost.** Below a tenth it still passes. So does a blank number of days, which cannot be told from a missing measurement.
