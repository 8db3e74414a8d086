# One formula gave hours at two sites and days at a third

Found by a model tester of the clients and connectors. Script: `difference_in_days_or_hours`.

- **How it showed.** `seen - arrived <= 2` took 33,128 rows for 19,733, and gave -0.122 for -0.2.
- **Cause.** Times of day differ in hours and timestamps in days. Each site typed the formula alone, and a description calls both a number.
- **Fix.** The kind of a subtracted column is a convention, `Clock`, from the tallies. An even split fails the study. Dates
  and times are no longer themselves checked for units, as they have none.
- **Test.** `tests/cohort/vetting/test_hidden_miscodings.py`
- **Cost.** The planner decodes each operand's tally.
