# `IN ('north', 'esat')` was published on half of its cohort

Found by a model tester of the fixes on the hospital's side. Script: `typo_in_list_published`.

- **How it showed.** It had been refused while registrations showed every value.
- **Cause.** Two swapped letters in a short word were not near enough to count as a slip.
- **Fix.** The same letters in another order count.
- **Test.** `test_swapped_letters_in_a_list_are_a_slip_and_another_stage_is_not`
- **Cost.** None.
- **Left.** A member of a list that is like no known value passes, since it cannot be told from a rare one without showing that.
