# Loss within a grace period biased the risks, and the effect

Found by a tester of the fixes to entry studies. Script: `grace_loss_on_day_0_inflates_risks`. The second fault showed as the failure of its control.

- **How it showed.** A drug did nothing, the risk of death was 0.19, and 40% were lost by lot. Lost on day 0, both risks were 0.226. Lost on day 1, the effect was -0.055 (-0.079 to -0.030) in 0.7.0, and -0.047 and -0.042 on two seeds of later code. The only warning was that loss differed by arm.
- **Cause.** Loss on day 0 had the time 0, and that day's deaths the time 1, so the dead stood for the lost. And the models of loss counted each of an arm's rows once. "Start" holds all who were lost early, but of the rest only those who started, so its loss looked far heavier than it was.
- **Fix.** Whatever ends follow-up on day 0 has the time 0.5, as at discharge. The models of loss, for times and for counts, take the clones' weights, scaled to their effective number. Other designs give each row the weight 1.
- **After.** The effects were 0.005 and -0.004 with loss on day 0, and 0.009 and 0.000 on day 1, with risks from 0.186 to 0.203. A measure's risk under "start" went from 0.21 to 0.19, for 0.186.
- **Left.** The chance of a `latest` value is still fitted without the weights. Two draws with 40% lost showed no bias: 0.05 and 0.03 for 0, with errors of 0.055. [The checks of loss and of deaths](grace-period-warns-of-unequal-deaths.md) take no weights either.
- **Test.** `tests/designs/test_loss_in_grace.py`
