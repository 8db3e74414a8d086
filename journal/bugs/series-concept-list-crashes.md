# Describing a plain change crashed

The case `series_concept_list_crashes`.

- **Found by.** The list of known bugs. A tester added `trim` and `secondary_outcomes`.
- **How it showed.** A `TypeError`, or HTTP 500.
- **Cause.** The description took every list for names, and for present in the main study.
- **Fix.** `study/differences.py` walks both checked studies, and words a value of any type.
- **Test.** `tests/study/test_changes.py`: `test_a_value_of_any_type_gives_a_study_or_a_message`, `test_a_list_that_the_main_study_lacks_is_described`.
