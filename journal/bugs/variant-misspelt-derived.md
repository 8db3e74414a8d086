# A variant's misspelt derived column was dropped

Found by a model tester of the clients and connectors. Script: `variant_misspelt_derived`.

- **How it showed.** `derived.injruy` showed the main estimate, -0.102, as the variant's, which is 0.
- **Cause.** A study drops the derived columns that it does not read.
- **Fix.** A variant or outcome whose derived column none of its studies reads is an error, with the nearest name.
- **Test.** `tests/study/test_series.py`
- **Cost.** None.
