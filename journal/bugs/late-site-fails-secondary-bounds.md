# A study failed because the one site whose outcome varied was down

**Found by** a tester, as `late_site_fails_secondary_bounds`.

**How it showed.** Only one hospital of five had days in intensive care, and it was down at submission. The study had no coverage rule, and failed at once with "Too few patients differ in the outcome".

**Cause.** Any `StudyError` of the planner ended the study, although it spoke only of the sites that had answered.

**Fix.** While a site is silent, such an error holds the round open, as the combiner's errors already did. `show` gives it as the study's shortfall.
A study that is unsound whatever that site says now fails only once the site has answered.

**Test.** `tests/coordinator/scheduling/test_misfits.py::test_a_study_that_cannot_be_planned_without_a_silent_site_waits_for_it`.
