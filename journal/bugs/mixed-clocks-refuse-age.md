# A doubt of hours refused a study of ages

A tester found it before any release had it (`mixed_clocks_refuse_age`). Every site was refused.

**Cause.** The check never asked whether a zone could matter.

**Fix.** It asks only if a shift of twelve hours would change the study.

**Test.** `test_a_zone_that_could_change_no_row_is_not_asked_about` in `tests/data/sources/test_as_meant.py`.
