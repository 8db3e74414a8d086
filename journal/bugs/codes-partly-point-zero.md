# 4280 and 4280.0 stayed two codes in one file

Found by a model tester of the clients and connectors. Script: `text_codes_partly_point_zero`.

- **How it showed.** pandas adds `.0` in the chunks that have a blank. `IN ('4280')` found one spelling, and gave -0.081 for -0.1.
- **Cause.** The ending was dropped only if every value had it.
- **Fix.** It is also dropped if some code has both spellings and no other decimal occurs. With any other decimal, 428.0 stays a code of its own.
- **Test.** `test_codes_that_pandas_wrote_with_decimals_in_some_chunks_are_one_code`
- **Cost.** None.
