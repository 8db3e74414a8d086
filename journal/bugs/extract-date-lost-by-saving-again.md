# Rows that were saved again along with a new mapping lost their stated date

Found by a model tester of the clients and connectors. Script: `reexport_replaces_stated_date`.

- **How it showed.** They took the file's date, where 0.3.0 keeps the stated one.
- **Cause.** [An earlier fix](extract-date-with-new-mapping.md) took other bytes for other rows.
- **Fix.** A snapshot with a stated date keeps its settings. When both they and the bytes change, the new file is also read with the old settings. The same version means the same rows.
- **Test.** `test_a_stated_extract_date_outlasts_saving_the_rows_again_with_a_new_mapping`
- **Cost.** In that case the table is read once more for each earlier mapping, into a temporary copy.
- **What failed.** Storing the settings as a structure broke the manifest's seal, since a `scale` of 12 read back as 12.0. They are stored as text.
