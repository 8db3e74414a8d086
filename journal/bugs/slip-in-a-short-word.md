# `died at hospital` passed in a list, for `died in hospital`

Found by a model tester of the fixes to reading. Script: `slip_in_a_short_word`.

- **How it showed.** The study was published on half its cohort. 0.3.0 refuses it.
- **Cause.** [Our fix for `AB negative`](rare-sign-taken-for-a-slip.md) let any word of two letters tell two values apart, such as `in` and `at`.
- **Fix.** Only a sign, a lone letter or `ab` does.
- **Test.** `tests/study/test_spelling.py`.
- **Cost.** A rare `mr abdomen` beside an unlisted `ct abdomen` is refused.
