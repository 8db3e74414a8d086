# A 9 for unknown counted as an event inside a sum

Found by a model tester of the clients and connectors. Script: `formula_skips_unknown_check`.

- **How it showed.** `died_30d + stroke >= 1` gave -0.068 for -0.1.
- **Cause.** An operand was searched for a measurement's codes, but not for a flag's third answer. A test within a
  formula, as in `(hba1c > 9) + ...`, was not searched at all.
- **Fix.** Both get the searches that a plain condition has.
- **Test.** `tests/cohort/vetting/test_hidden_miscodings.py`
- **Cost.** None measured.
