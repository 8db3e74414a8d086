# An OMOP code for a blank was a value if it had decimals

A tester of 0.7.0 found it (`omop_missing_code_with_decimals_is_a_value`). With `missing = ["0"]`, `0.0` stayed a value, and the effect was -0.01 for -0.10.

**Cause.** OMOP tables compared the codes as text, and flat tables as numbers.

**Fix.** Both call `cells.without_codes`, after the conversion.

**Test.** `test_a_code_for_a_blank_is_compared_as_a_number` in `tests/data/sources/test_every_route.py`.
