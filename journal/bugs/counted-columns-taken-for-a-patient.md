# A header of many numbered columns was refused

**Found by** the list of known bugs (R3).

**How it showed.** `age,died,2010,...,2023` was taken for a patient's row.

**Cause.** Each figure counted as separate evidence, though each follows from the one before.

**Fix.** Six or more figures that count up by one weigh as one. Two names must still be unlike their columns' values, so a patient who was seen daily is no header.

**Test.** `test_columns_may_be_counted_off` in `tests/data/sources/test_true_headers.py`. It replaces `test_many_numbered_columns_need_a_declared_name`, which pinned the refusal of the same two files.
