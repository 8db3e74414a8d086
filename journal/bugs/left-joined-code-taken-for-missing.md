# A code that a left join leaves blank made most outcomes missing

Found by a model tester of the fixes to reading. Script: `blank_event_and_no_time`.

- **How it showed.** `readmit_dx LIKE 'I50%'`, with the code and its time both blank for those never readmitted: a 90-day risk of 0.062 (0.054 to 0.071) for 0.020. As a binary outcome, 0.38 for 0.13. 0.3.0 does the same.
- **Cause.** [The check for blank dates](blank-date-taken-for-a-missing-outcome.md) knew no other kind of column, and the check for missing times passed over blank events.
- **Fix.** That check also takes a text column that leaves over half of the cohort unknown.
- **Test.** `test_a_code_that_a_left_join_leaves_blank_for_most_is_ambiguous`.
- **Cost.** A text outcome that is truly missing for most is refused until the cohort says so. One that a join leaves blank for under half still passes.
