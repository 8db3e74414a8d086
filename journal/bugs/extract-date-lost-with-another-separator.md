# Rows that were saved again with another separator and a new scale lost their stated date

Left as a lead by a model tester of the clients and connectors.

- **How it showed.** Rows stated as of 2020 took the file's date.
- **Cause.** [The earlier fix](extract-date-lost-by-saving-again.md) reads the new file with the old settings, whose separator and decimal mark no longer fit it.
- **Fix.** If that fails, it is read with the old settings and the new `encoding`, `separator`, `decimal`, `date_order` and `skip_lines`. Only the same version counts as the same rows.
- **Test.** `test_a_stated_extract_date_outlasts_another_separator_and_scale_unless_the_rows_change`
- **Cost.** In that case the table is read once more for each earlier mapping.
