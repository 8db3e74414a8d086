# A table without its header still published its first patient

Found by a model tester of the hospital's controls. Script: `headerless_still_leaves`.

- **How it showed.** If that patient's age was "90+" and the flags were words, or the file had one row, their record number, name and HIV status became column names. 6 of 6.
- **Cause.** In the fix for [headerless-extract-leaves](headerless-extract-leaves.md), one word above figures outweighed all other evidence.
- **Fix.** A record's number above others like it counts as a figure that fits its column, and a lone line with a figure in it is a row. Whatever the file looks like, a running site does not register a table that keeps none of its last one's names.
- **Test.** `test_a_first_row_with_a_word_for_its_only_number_is_no_header`, `test_a_refresh_that_keeps_none_of_the_names_is_not_registered`
- **Cost.** A site whose columns are truly all renamed waits as `stuck` until it is restarted.
- **Not chosen.** Letting words that recur in their own columns outvote one name above figures. That would refuse `age, treated, dead` where the cells read treated and dead.
