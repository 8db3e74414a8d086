# `omop_quoted_note_stops_site` (R26)

**It is open.** `test_a_quoted_note_s_second_line_may_look_like_a_row` is expected to fail. A line of words with as many commas is read, in 0.6.0 too: it takes numbers in the row's places.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** A validly quoted note stopped a site that 0.5.0 read.
- **Cause.** The check for stray quotes reads only a record's first two lines. One fix broke a test, and was undone.
- **Fix.** None.
