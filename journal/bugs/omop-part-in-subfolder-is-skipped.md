# A table's part in a subfolder was passed over

**Found by** a tester (W73, `omop_part_in_subfolder_is_skipped`). The result was -0.056 for -0.1, in 0.5.0 too.

**Cause.** A file that was not read was judged by its name. So subfolders, dated archives and JSON were passed over, while an analyst's extract or a spreadsheet named `death_review.xlsx` stopped the site, as they did not in 0.5.0.

**Fix.** Every file with a table's columns is [judged by its records](../doubts-that-matter.md#files-that-are-not-read).

**Test.** `tests/data/omop/test_strays.py`, and `test_a_part_in_a_subfolder_of_another_name_is_asked_about`. Three older tests used an exact copy of the table as their "part". They now use a true part, and a copy must give the same cohort.
