# A headerless table with UUIDs was published at the next restart

Found by a model tester of the fixes to tables and sites. Script: `headerless_leaves_after_restart`.

- **How it showed.** The running site held it back, and the restart that its message advised published the first patient. One value that equalled an old name was enough with no restart.
- **Cause.** The fix for [headerless-table-of-words](headerless-table-of-words.md) knew only runs of digits, and any one shared name passed.
- **Fix.** A UUID or a record's number above others like it is decisive. So are three answers, such as yes, that recur in their columns, against one word above figures. A running site wants half of its names kept, and its message sends the reader to `site check` first.
- **Test.** `test_a_first_row_is_known_by_its_uuid_or_by_its_flags`, `test_a_refresh_that_keeps_few_of_the_names_is_not_registered`
- **Cost.** A table with one column of numbers, and three whose names are also their answers, needs one entry under `[columns]`.
