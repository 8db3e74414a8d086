# A count of nobody offered to submit the study

P36, in part.

- **Found by.** The list of known bugs.
- **How it showed.** An attrition of zeros, and a button for a study that must fail.
- **Cause.** The page did not ask whether any hospital had been counted.
- **Fix.** It gives the hospitals' reasons in place of both. The reasons [name the criterion](empty-count-names-no-criterion.md).
- **Test.** `tests/console/test_acting.py`: `test_an_empty_cohort_is_not_offered_for_submission`.
