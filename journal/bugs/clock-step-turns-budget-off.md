# A clock that stepped back turned the budget off

**Found by** a model tester of the operator's tools, with `clock_step_turns_budget_off`. 25 studies of one patient were answered.

**The cause.** Spending counted as new only if it was dated after the last look. **The fix.** A look remembers which entries it saw.

**What remains.** The 30 days are by the site's clock.

**Test:** `test_a_clock_that_steps_back_does_not_turn_the_budget_off`.
