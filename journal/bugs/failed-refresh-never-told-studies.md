# A failed refresh never reached the studies

A tester of 0.7.0 found it (`failed_refresh_never_tells_studies`). They waited until the export was mended.

**Cause.** Each first answer, a refusal too, waited for a new registration, which the fault made impossible. Also, only `Unreadable` was noted, so a cut Parquet file or a wrong count told nobody.

**Fix.** A refusal goes out though the table cannot be declared. Any fault that a refresh finds in files is noted, unless the system caused it.

**Test.** `test_a_failed_refresh_reaches_studies_whatever_went_before`, `test_two_parts_that_have_just_been_opened_are_waited_for`.
