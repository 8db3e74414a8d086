# A report opened with a risk that its warning called unknown

One of the untrue sentences.

- **Found by.** The list of known bugs.
- **How it showed.** 575.6 per 1,000, for a truth of about 205.
- **Cause.** The answer did not read the check of follow-up.
- **Fix.** It says that the risk is unknown, and gives the hazard ratio.
- **Test.** `tests/console/test_true_sentences.py`: `test_a_risk_that_is_unknown_is_not_stated`.
