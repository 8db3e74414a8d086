# A rare `ward to icu` was refused as a slip for `icu to ward`

Noted as a limit of [the fix for word order](punctuation-slip-in-list.md), which caused it.

- **How it showed.** A list with a value that is too rare to be registered was refused, if the opposite transfer was registered and not listed.
- **Cause.** The same words in any order counted as a slip.
- **Fix.** They do not if words have changed sides both ways around `to`, `into`, `from`, `before`, `after`, `then` or `without`. `to snf, transfer` is still a slip for `transfer to snf`.
- **Test.** Five cases in `tests/study/test_spelling.py`, of which three failed before.
- **Cost.** None.
