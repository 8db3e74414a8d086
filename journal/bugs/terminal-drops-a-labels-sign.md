# The terminal dropped the sign that began an arm's label

A lead of the clients.

- **Found by.** The list of known bugs.
- **How it showed.** An arm labelled `<65` was headed `65`.
- **Cause.** A paper's headings went through the function in which a leading `<` or `>` sets a column's alignment.
- **Fix.** `laid_out` gives each column its alignment apart from its text.
- **Test.** `tests/cli/test_tables.py`: `test_a_heading_keeps_the_sign_that_it_starts_with`.
