# An entry study ignored earlier use of its treatment

Found by model testers of combined options and of exports. Scripts: `earlier_use_confounds_an_entry_study`, `dose_on_the_eve_counts_as_untreated`.

- **How it showed.** +0.12 for 0, and an untreated arm's risk of 0.22 for 0.25.
- **Cause.** The treatment was left out of every window of the history, and only a record's first day decided the arm.
- **Fix.** [Use before day 0 is history, and those who are still on the treatment are left out.](../earlier-treatment.md)
- **Test.** `tests/data/omop/test_earlier_treatment.py`
