# A registration showed whether one patient had a value

**Found by** a model tester of the hospital's controls, with `registration_shows_one_patient`. A column that was `negative` for all named no value, and with one `positive` among 3,000 it named `negative`: 16 of 16 extracts were read rightly.
The flag `complete`, the kind `blank` and the limit of 32 values also counted values that under 11 patients have. The new test found one more: a tally's bound on unnamed levels was 0 only if there were none.

**The fix.** Each now treats under 11 patients as none, the limit of 32 has the usual dice, and the unnamed levels get one draw. Text that next to nobody has is read as blank where the network expects a number.
`complete` no longer proves that a value is absent, so a list is refused only for a member that nearly spells an unlisted level.

**What was rejected.** Naming a constant would have been simpler, but it may be any remark. Dice on naming a level would refuse a small study whose outcome 11 to 20 patients have,
so that edge stays exact (`test_the_eleventh_patient_does_not_decide_whether_a_value_is_registered`, expected to fail).

**The cost.** Text with under 11 exceptions names nothing, so its site has no vote on its codes, its studies need a Profile round, and an absent site's cohort on it is bounded by the whole table.
A wrong word in an `IN` list passes unless it is a near miss. A `LIKE` that only a few patients match can be refused, as `=` already was.

**Tests:** `tests/site/release/test_registration.py`.
