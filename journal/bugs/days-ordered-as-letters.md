# `>= 'day3'` dropped day14

Found by a model tester of the fixes to tables and sites. Script: `days_ordered_as_letters`.

- **How it showed.** It gave -0.006 for -0.05. One `2x10mg` among doses, or a band `under 18`, also passed. Ranges of codes such as DX-410 were refused.
- **Cause.** The fix for [doses-ordered-as-letters](doses-ordered-as-letters.md) stood down if any one value had a letter before a digit.
- **Fix.** It stands down only if every value that sorts otherwise is shaped like a code, and none is a word with one digit.
- **Test.** New cases in `test_conditions.py`.
- **Cost.** None.
