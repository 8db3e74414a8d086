# A narrow cohort hid times that were blank for deaths

Found by a model tester of the fixes to privacy and reading. Script: `narrow_cohort_time_blank_for_deaths`.

- **How it showed.** In a cohort of 0.8% of 400,000 rows, with the time blank for 60% of deaths, the control risk was 0.036 (0.027 to 0.046) for 0.105.
- **Cause.** [Limiting that check to the cohort](blanks-outside-the-study-refused.md) left it on the table's first 16,384 rows, which held too few such patients.
- **Fix.** It reads on until it has seen enough of the cohort, like the other checks on blanks.
- **Test.** `test_blank_times_are_found_in_a_narrow_cohort_of_a_large_table`.
- **Cost.** None.
