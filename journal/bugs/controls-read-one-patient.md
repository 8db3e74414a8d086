# Negative controls averaged their noise away

**Found by** a model tester of the release guards, with `controls_read_one_patient`. 64 spellings of one control gave z = 6.6 before the hold.

**The cause.** Each control had its own noise and none was charged. **The fix.** Each is entered in the budget, at any size of site. The second study is now held, at z = 1.6. Dividing the share among them was rejected, as it widens every study with several.

The floor under which a study is not entered now follows `mu`, since at 0.3 nothing was entered.

**Tests:** `test_many_controls_for_one_patient_are_each_charged`, `test_a_stricter_mu_does_not_turn_the_budget_off`.
