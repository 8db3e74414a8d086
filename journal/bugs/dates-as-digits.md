# Dates held as 20240131 were subtracted as numbers

Found by a model tester of the connectors.

- **How it showed.** `ended - admitted <= 30` gave -0.053 for -0.1.
- **Cause.** Nothing marks such a number as a date.
- **Fix.** `vetting/digit_dates.py` refuses a sum or difference of a column in which 90% of the values are such dates. A
  difference divided by 10,000 is an age, and passes.
- **Test.** `tests/cohort/vetting/test_meant_conditions.py`
- **Cost.** None.
