# `omop_quoted_note_stops_site` (R26)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** A validly quoted note stopped a site that 0.5.0 read.
- **Cause.** The check for stray quotes reads only a record's first two lines. One fix broke a test, and was undone.
- **Fix.** None.
