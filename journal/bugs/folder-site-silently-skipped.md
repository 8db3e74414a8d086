# A hospital's folder was left out in silence

Found by a model tester of the clients and connectors. Script: `folder_site_silently_skipped`.

- **How it showed.** "2 of 2 sites" and -0.101 for -0.05, where the third's files ended in `.pq`.
- **Cause.** Only `*.parquet` marked a folder as a site.
- **Fix.** Any Parquet file does, by its suffix or its first bytes. A folder of CSV files, or a table such as
  `county.xlsx`, is an error unless a site has that name.
- **Test.** `tests/data/sources/test_folders.py`
- **Cost.** Such a file that is no site must be moved, or given a leading underscore.
