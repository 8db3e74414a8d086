# A patient who was seen daily passed for a header

Found by a model tester of the last fixes to the operator's tools. Script: `counted_first_row_is_header`.

- **How it showed.** A file with no header had a name, a sex and the days of ten visits. The first patient's name was registered as a column.
- **Cause.** [Reading columns that are counted off](header-with-figures-refused.md) left such a run out of the evidence, even where nothing else showed a header.
- **Fix.** It is left out only where a word stands above a column of figures.
- **Test.** `test_a_patient_who_was_seen_daily_is_no_header_where_nothing_else_shows_one`, which failed without it.
- **Cost.** A true header of words above words, and of years above values like them, is refused again.
