# An outcome in years was reported in days

The case `outcome_keeps_time_unit`, and the lead that such an outcome retimes secondary outcomes.

- **Found by.** The list of known bugs.
- **How it showed.** "Death within 5 days". A variant's horizon of 30 days also became 30 years, and secondary outcomes took the new outcome's time.
- **Cause.** Labels were dropped by a list of keys that a section might name.
- **Fix.** `study/meanings.py` compares what each label stands for, before and after. No time is inherited across known units, and secondary outcomes keep theirs.
- **Test.** `tests/study/test_changes.py`: `test_a_label_lasts_as_long_as_what_it_names`, `test_no_time_is_carried_into_another_unit`, `test_a_secondary_outcome_keeps_its_time_until_it_is_dropped`.
