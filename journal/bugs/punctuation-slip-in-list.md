# A list's member with other punctuation or word order dropped its patients

Found by a model tester of the clients and connectors. Script: `punctuation_slip_in_list`.

- **How it showed.** `IN ('stage_ii', 'stage iii')`, where the value is `stage_iii`, was published on half its cohort. So were `xray` for `x-ray` and `diabetes type 2`. 0.3.0 refused these.
- **Cause.** The test for a slip compared Roman numerals found by word boundaries. It saw none after `_`, and took the x of `x-ray` for one.
- **Fix.** Both values are first cut into numbers, runs of letters and signs. The same pieces, run together or in another order, are a slip. This is the fourth change to that test, and the first that does not work on the raw text.
- **Test.** `tests/study/test_spelling.py`.
- **Cost.** None.
- **What it caused.** [A rare `ward to icu` was refused](transfer-the-other-way-taken-for-a-slip.md).
