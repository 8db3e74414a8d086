# Numerals held as text skipped the checks on numbers

Found by a model tester of the clients and connectors. Scripts: `text_digits_skip_code_check`,
`text_digits_skip_unknown_check`, `padded_numbers_skip_units_check`.

- **How it showed.** '1' and '2' for 0 and 1 gave -0.121 for -0.2. '9' for unknown gave -0.074 for -0.1. Pounds written
  as 095 gave -0.014 for -0.1. The same values as numbers were refused.
- **Cause.** A condition reads such text as numbers, but the vote and each check asked for the kind `number`.
- **Fix.** Sites vet the numbers that a condition makes of the text, and the planner turns named levels into numbers for
  the vote. Units are compared only under an unquoted threshold, since a ward or a postcode has none.
- **Test.** `tests/cohort/vetting/test_hidden_miscodings.py`
- **Cost.** A profile names 48 values. Where those hold under half of the patients, a site is checked but has no vote.
