# `run` still left out tables in four forms, and stopped at `Thumbs.db`

Found by a model tester of the fixes to tables and sites. Script: `unlisted_table_dropped`.

- **How it showed.** `county.tar.gz`, `.gz`, `.json` and a `.txt` with a title gave "2 of 2 sites". Windows' `Thumbs.db` was refused as a table (`thumbs_db_stops_run`).
- **Cause.** The fix for [table-in-other-format-dropped](table-in-other-format-dropped.md) went by a list of suffixes.
- **Fix.** Any archive counts. A `.db` or `.json` file counts by how it starts, and text is judged below its first five lines.
- **Test.** `test_a_table_in_any_other_format_is_not_left_out_in_silence`
- **Cost.** None.
