# A formula or a list hid a patient from the budget among others who never have the value

**Found by** the project's developers, in trying what [the first fix](patient-hidden-behind-others.md) left open. `pregnant AND (male + (n = 17) > 0)` was answered 20 times of 20.
So were a formula of one column, an `IN` list, and her with only 30 men.

**The cause.** The budget set aside everyone on a test's side where next to nobody has the value. A test that took her in with the men set her aside too.

**The fix.** The regression is repeated once more, without the kinds that the tested columns mark by themselves: a common value such as `male`, or a run at either end. No study can write her into those. The four campaigns are now held within 8 studies.

**The cost.** Of 400 simulated series of 30 honest studies, with outcomes and covariates that some kinds never have, each is answered exactly as far as before. Their checks take 1.5 times the CPU.

**What failed.** Letting a run go on to its tenth exception, and setting the exceptions aside too, held 4 of 200 honest series sooner, one after 4 studies in place of 30: deaths among the young are real cover.

**What remains,** where no tested column tells her from them. In the open test the women are `n < 500`, and patient 499 is not pregnant. The same table arises if the women are `n < 499`, and `n >= 499` is then an honest study of men.
So no rule can hold the one and answer the other. A list of scattered men's identifiers passes too. Finding their kind would mean reading every column of the table at each check, which was not built.

**Test:** `test_a_patient_is_not_hidden_among_them_by_one_test_that_picks_out_both`.
