# A table that a settings file named became two sites

Found by a model tester of the clients and connectors. Script: `settings_path_counts_site_twice`.

- **How it showed.** `path = "extract.csv"` in `st_marys.source.toml` gave 79,981 rows for 60,000, and -0.030 for -0.05.
- **Cause.** `run` and `up` also made a site of the file, under its own name.
- **Fix.** `sources/site_folder.py` passes over a file or folder that another site's settings name.
- **Test.** `tests/data/sources/test_folders.py`
- **Cost.** None.
