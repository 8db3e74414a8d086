# A table of words alone, headed `treated,died,sex`, is refused as having no header: still open

Found by a model tester of the fixes to reading, as a lead.

- **How it showed.** Two of its names are also values of their columns. 0.3.0 reads it.
- **Cause.** A name above two other words counted for a header only where some column held figures.
- **Tried, and undone.** Counting it in a table of words too. `Jane Doe,heparin,died` above two other patients has the same shape, and then passed for a header. A refusal is the lesser fault.
- **Test.** `test_a_name_above_two_other_words_outweighs_two_that_are_answers`, expected to fail.
- **Cost.** None.
