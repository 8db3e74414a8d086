# Earlier episodes of the entry event were not adjusted for

A tester of 0.5.0 found it (`entry_earlier_episodes_unadjusted`). The effect was 0.081 for 0.

**Cause.** The event's concepts were left out of the history, as if they were an arm's.

**Fix.** Only the treatment's are: see `Design.unadjusted`.

**Test.** `test_an_entry_event_s_kind_and_earlier_episodes_are_history` in `tests/data/omop/test_lost_records.py`. The plain twin in `tests/data/omop/plain.py` had the same mistake, and is corrected.
