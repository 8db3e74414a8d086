# An approval could cover passing a budget that the hospital was not shown

A lead of a model tester of the privacy rules, from reading the fix for [approve-covers-unseen-question](approve-covers-unseen-question.md). We showed it on the approvals alone.

- **How it showed.** A held study was listed as within the budget, then passed it, and was approved.
- **Cause.** The record of what was shown held the question, but not that flag.
- **Fix.** Raising the flag makes the showing out of date, so `site approve` asks for `site held` again.
- **Test.** `tests/site/access/test_approvals.py`
- **Cost.** None.
