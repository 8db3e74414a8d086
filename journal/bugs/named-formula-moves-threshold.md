# Naming part of a formula moved a threshold

Found by a model tester of the clients and connectors. Script: `named_formula_moves_threshold`.

- **How it showed.** `wait * 1440 <= 25` left out everyone at 25 minutes: 3,198 rows for 3,969.
- **Cause.** A derived column was rounded to single precision before another formula read it.
- **Fix.** Formulas take one another's unrounded values.
- **Test.** `tests/study/test_derived.py`
- **Cost.** None.
