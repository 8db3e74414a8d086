# Appended rows were taken for a second export

**Found by** a tester (`appended_rows_taken_for_second_export`). 0.5.0 read them. The same patients' next quarter, or exactly matched controls, stopped the site.

**Cause.** The fix of `second_export_passes_if_rows_differ` left out every column in which two runs share no value. Those may be just the ones that make the rows new. A rare outcome leaves most of the rest alike.

**Fix.** In a table with an identifier, such runs are new rows if some other column's events (its values but the commonest) are repeated under half as often as rows are. A second export keeps its events. Where nothing tells, the hospital is asked, and can answer `accept = ["repeated parts"]`. OMOP folders keep only their own comparison of records. A repeated vocabulary gives the same cohort.

Letting different identifiers settle it was the simpler choice, but an export with fresh pseudonyms would then double every patient. The cost: a stamped second export with an identifier passes, as in 0.5.0, if a passing state such as "in hospital" has moved to other patients.

**Test.** `test_like_rows_with_events_of_their_own_are_no_second_export`, `test_a_hospital_may_accept_runs_that_look_repeated`.
