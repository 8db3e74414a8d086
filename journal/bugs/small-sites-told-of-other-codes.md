# Small hospitals that code alike were said to use other codes

**Found by** a tester, at ten hospitals of 60 patients.

**How it showed.** In 1 run of 8, a result warned of other codes in a modifier with four stages.

**Cause.** A level is usual if two sites name it, and sites of 60 cannot name the rarer ones. A site with 11 to 21 patients in those was then odd.

**Fix.** A site that has all the usual levels needs 33 patients in others, the count at which a level is surely named. The tester's script then passed on 20 seeds of 20.

**Test.** `test_levels_that_small_sites_cannot_name_are_no_other_codes` in `tests/cohort/vetting/test_column_meanings.py`.

**Cost.** At a site of under 660 patients, a second spelling in fewer than 33 of them is no longer reported by this check.
