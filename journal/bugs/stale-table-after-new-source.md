# A site that had not restarted answered from its earlier table

The case `stale_table_after_new_source`.

- **How it showed.** Four hospitals named a new extract in `site.toml`, and one did not restart. Its table for an earlier drug was pooled with the others', with no warning.
- **Cause.** A site watched its file for changes, but read the settings that name the file only once.
- **Fix.** The settings are read whenever the file is looked at, so new ones count as a new file does. An open study keeps its table. While the settings cannot be read the site waits as `stuck`,
  since the last good ones may name the wrong table. The case now gives -0.002 (-0.021 to 0.017), where the truth is 0.
- **Not chosen.** Refusing studies until a restart, which leaves a step to forget.
- **Test.** `tests/site/test_new_source.py`, and a changed query in `tests/data/sources/test_postgres.py`.
