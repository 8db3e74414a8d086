# Faulty tables that look like sound ones

**Problem.** Six known bugs are each a pair: a faulty table that passes, and a sound one with the same values. A rule over the values can only
swap one fault for the other. So for each I looked for evidence outside the values.

| Id | The pair | Other evidence | State |
|---|---|---|---|
| W34 | A PostgreSQL table half loaded in no order, and one from which false records were deleted | The table's storage changes when it is truncated or replaced | A table that was, and holds over a tenth less, is waited for (`test_a_table_that_was_emptied_and_half_loaded_in_no_order_is_waited_for`). A load after `DELETE`, or on another server, is still missed |
| W69 | New people whose deaths are yet to be loaded, and new living people | What the study needs | A study with death as an outcome waits (`test_a_study_of_death_waits_for_new_people_s_deaths`). One in which death only competes does not, as `postgres_growth_taken_for_unfinished` requires |
| W68 | A second export in which a passing state has moved, and the same patients' next quarter | None. The expected failure's table is that of `test_like_rows_with_events_of_their_own_are_no_second_export`, with two columns renamed | Open |
| R23 | A next quarter with no identifier, and W68 with none. New people with no measurements, and those whose measurements are yet to be loaded | None | The hospital is still asked, since reading on would count patients twice or miss their records |
| W65 | An old export whose dates were all masked by a week more, and records that recur after a week, dealt in turn to two parts | None in the fields that are read | Open. A comparison of days since each person's first record was not built, since Spark deals rows in turn and refills are regular |
| W63 | A lone site that lacks a table which held outcomes, and one that never had such records | None: the files are the same, so their pooled rows lack those records too | Open |

**Cost.** A whole reload that truly holds over a tenth less, and a study of death after many living people were added, each need a new
`extract_date`. 0.5.0 checked neither.
