# A German file's `1.250` was read as 1.25 (W80)

`thousands_points_read_as_decimals` gave +81 for a true -200.

**Cause.** The decimal mark was a point unless the hospital said otherwise, and each column was judged alone.

**Fix.** A file has one mark. With no `decimal`, a point is read as one only where the file shows it: its cells are separated by commas, or some number, such as `0.125` or `1.05`, cannot be in thousands. If only a comma fits, that is drafted, and results list it as a guess. If both fit, or neither, the hospital declares it. Once the mark is declared, the other one separates thousands, so `1.250,5` is read where it was refused.

Asking every file with semicolons was the review's proposal. It would have stopped sound files whose numbers leave no doubt.

The first fix covered flat tables alone. Saving an OMOP table in 50 everyday forms showed the same misreading there, and that a row of bare separators counted as a record of nobody.

**Tests.** `tests/data/sources/test_numbers_in_text.py`, and in `tests/data/omop/test_files.py`, `test_points_that_may_mark_thousands_need_the_decimal_mark` and `test_an_empty_row_is_no_record_and_a_blank_concept_is_unmapped`. `test_decimal_commas_get_a_message_and_then_work` now asks for the right table with no setting.
