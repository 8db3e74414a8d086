# A table of words alone, headed `treated,died,sex`, was refused as having no header

Found by a model tester of the fixes to reading, as a lead.

- **How it showed.** Two of its names are also values of their columns. 0.3.0 reads it.
- **Cause.** A name above two other words counted for a header only where some column held figures.
- **Fix.** It counts in a table of words too.
- **Test.** `test_a_name_above_two_other_words_outweighs_two_that_are_answers`.
- **Cost.** None.
