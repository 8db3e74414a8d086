# A refusal ended in `{_remedy(column)}`

Found by a model tester of the fixes to reading. Script: `remedy_is_a_placeholder`.

- **How it showed.** The refusal of a composite outcome with blanks had lost both its remedies.
- **Cause.** A string lacked its `f` after the remedies were moved into a function, and no test read them.
- **Fix.** The `f`.
- **Test.** `test_a_composite_outcomes_refusal_gives_both_remedies`.
- **Cost.** None.
