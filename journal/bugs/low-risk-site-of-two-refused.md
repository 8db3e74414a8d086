# A sound site of two was refused for a constant outcome

Found by a model tester of the fix for [constant-outcome](constant-outcome.md), which caused it. Script: `low_risk_site_of_two_refused`.

- **How it showed.** With risks of 60% and 1.5% (15 events in 600), the second site was refused and the study failed. Release 0.3.0 publishes it.
- **Cause.** Half of the sites were enough to say which answer is usual, and one of two is half.
- **Fix.** It takes more than half.
- **Test.** `test_one_site_of_two_does_not_say_which_answer_is_usual`
- **Cost.** Where half of the sites have such a filler, it passes, as in 0.3.0. A site with a score of events or fewer is still refused where most sites' risk is over a half.
