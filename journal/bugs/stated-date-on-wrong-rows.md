# A stated extract date went to the wrong rows

A tester of this round found it (`failed_refresh_spends_the_extract_date`, `omop_refresh_keeps_a_stale_extract_date`).

**Cause.** A snapshot was kept and dated before its count was checked. OMOP sites had no rule that a date gives way to later rows.

**Fix.** A load is vetted before it is kept. The manifest says whether its stated date was first given for other parts, and the site then leaves that setting out.

**Test.** `test_a_refused_export_keeps_no_copy_and_spends_no_date`, `test_a_stated_date_gives_way_once_other_rows_are_loaded`.
