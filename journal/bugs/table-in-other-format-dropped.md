# `run` left out a hospital whose table had an unlisted format

Found by a model tester of the clients and connectors. Script: `table_in_other_format_dropped`.

- **How it showed.** With `county.sqlite`, `county.txt`, `county.parquet.gzip` or `county.zip`, the result said "2 of 2 sites".
- **Cause.** Only ten suffixes counted as unreadable tables.
- **Fix.** The list has the usual formats of data, packed or not. A `.txt` or `.dat` file counts if its first lines are delimited alike, and a `.zip` if it holds a table.
- **Test.** `test_a_table_in_any_other_format_is_not_left_out_in_silence`
- **Cost.** None.
- **Not chosen.** Refusing every unknown file. Studies, notes and exported bundles lie beside tables, as 0.3.0 allowed.
- **What failed.** The first fix knew a zipped table by its suffix, and the script still failed: pandas names the member of `county.zip` just `county`.
