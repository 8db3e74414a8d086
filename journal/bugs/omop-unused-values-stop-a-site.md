# A fault in a value that no figure needs stopped an OMOP site

**Found by** a tester, with no script. It was in no release. One malformed end of an exposure stopped the site, and a description of several lines in `cdm_source` failed a study.

**Cause.** Every value that any study could read had to be readable. The description looked like two rows that a stray quote had joined.

**Fix.** Unreadable ends are marked, and only a study that meets one in a set whose ends it needs is declined. `site check` names the column. A table that only labels the result is done without.

**Test.** `test_a_fault_in_what_a_study_never_uses_does_not_stop_it`.
