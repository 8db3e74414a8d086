# A German file's `1.250` was read as 1.25 (W80)

`thousands_points_read_as_decimals` gave +81 for a true -200.

**Cause.** The decimal mark was a point unless the hospital said otherwise, and each column was judged alone.

**Fix.** A file has one mark. With no `decimal`, a point is read as one only where the file shows it: its cells are separated by commas, or some number, such as `0.125` or `1.05`, cannot be in thousands. Otherwise the hospital declares it. Once the mark is declared, the other one separates thousands, so `1.250,5` is read where it was refused.

Asking every file with semicolons was the review's proposal. It would have stopped sound files whose numbers leave no doubt.

**Tests.** `tests/site/tables/test_numbers_in_text.py`.
