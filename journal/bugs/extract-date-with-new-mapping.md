# A stated extract date outlasted new rows that came with a new mapping

Left open by the fix for [extract-date-stale-after-new-path](extract-date-stale-after-new-path.md), whose author found it.

- **How it showed.** 300 new rows, with one more setting, kept the date stated for the 300 old ones.
- **Cause.** A new mapping also makes a new version, and nothing told the two apart.
- **Fix.** A snapshot with a stated date keeps a hash of its files' bytes, or its query's checksum. Other content means other rows.
- **Test.** `test_a_stated_extract_date_does_not_follow_the_path_to_other_rows`
- **Cost.** Such a source's files are read once more when a snapshot is built.
- **What no fix can tell.** A snapshot of 0.3.0 has no such hash. Rows of the same number that are replaced during that upgrade keep the stated date.
- **What it broke.** See [extract-date-lost-by-saving-again](extract-date-lost-by-saving-again.md).
