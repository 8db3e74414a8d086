# Sound headers beside columns of figures were refused: partly open

Found by a model tester of the clients and connectors. Script: `header_refused_with_figures`, of whose four files two are now read. 0.3.0 reads all four.

- **How it showed.** A file was said to have no header if it had costs named 2010 to 2023, pandas' columns 0 to 31, a column `drg2023` of values such as `DRG4711`, or 14 columns such as `diabetes` that hold their own name or "no".
- **Cause.** Each such name counted as a patient's value.
- **Fix.** Eight or more names in a row that count up by one are no evidence either way, if the rows below seldom count up there. A patient's yearly visits do, and are still refused.
- **Test.** `test_columns_may_be_counted_off`, `test_a_patient_whose_values_count_up_is_no_header`.
- **Still open.** `drg2023` above `DRG4711` has the very shape of one record's number above the next, and names that recur below them that of a first patient's flags. Those rules each stopped a leak, so they were left alone. A few years, or years with gaps, are refused too if they outnumber the words above figures. `test_names_that_could_be_values_may_stand_beside_columns_of_figures` is expected to fail.
- **A wrong guess.** The guard test first had a case in which every other patient has one visit. That table passes with or without this fix: it has no identifier and no flag, which is the known issue of [rare-word-makes-a-header](rare-word-makes-a-header.md).
- **Cost.** None.
