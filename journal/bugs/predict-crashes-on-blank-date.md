# `predict` crashed on a blank among timestamps

**Found by** an existing test, and by a tester (`predict_crashes_on_blank_date`). It came with the one reader for all tables, and was in no release.

**Cause.** `from_typed` had come to return a plain Arrow array, which by default refuses to copy itself into NumPy.

**Fix.** Timestamps now take the path that times of day took.

**Test.** `test_a_subgroup_takes_any_date_and_any_of_many_codes`.
