# A blank survival event was censored at time zero, so the risks were half as high again

Found by a model tester of the estimates. Script: `blank_event_censored_at_zero`.

- **How it showed.** With the event `readmit_dx LIKE 'I50%'`, blank for those never readmitted, the one-year risks were 26.6% (25.6 to 27.5) and 19.0% for 17.3% and 12.1%. Nothing warned. 0.3.0 has the same rule.
- **Cause.** A row with a blank event was kept only if its time was past the horizon. So being dropped depended on the outcome, and competing deaths were dropped too.
- **Fix.** It ends at its own time, with the competing event if that holds. The risks are now 17.6% and 11.9%. That is wrong by the share of blanks if they hide events, and so was the old rule. A site cannot tell which is meant where the column also records censoring, so over 2% of such endings it refuses, and gives both remedies.
- **Test.** `tests/cohort/vetting/test_blank_events.py`, the first three. [A later fix](blank-ending-censored-at-its-time.md) widened the refusal.
- **Cost.** A study whose event flag is missing at random for over 2% must now say so in its cohort.
- **Not taken.** Dropping every blank whatever its time is right for flags missing at random, and far wrong for a code. Choosing between the two from the rates of blanks would fail whenever those happen to agree.
