# A file that is cut at the end of a row passes: partly fixed

**Found by** a tester (W30, in the list of known bugs).

**Cause.** CSV and transport files do not count their rows.

**Fix.** A snapshot remembers its file's size, and hashes of its first bytes. A refresh that begins with the same bytes, and is over a tenth shorter, is waited for. That covers a table that only grows, and a second copy of one. A first extract, or one in a new order, still passes: it has the very bytes of a sound file of fewer patients, so an analysis of the pooled rows would read the same. Waiting for every shorter file would stop each hospital that narrows its extract.

**Test.** `test_a_refresh_that_is_cut_at_the_end_of_a_row_is_refused`.
