# Measures are followed

## The problem

A count, or an `any`, was blank if follow-up ended before its window did, and one chance of a value was fitted from day 0's covariates. That chance is wrong whenever patients need different lengths of follow-up.
Those who die early are seldom lost, so they stood for the lost: 13 standard errors, with loss that was wholly random. And `any` threw away a bleed that it had seen, if the drug was then stopped.

Keeping the seen event is not enough by itself. It makes those with events less often blank than the rest, which is the fault of the deaths again.

## The design

Each patient needs follow-up until the window ends, she dies, or the record that `any` looks for comes. Her weight is one over her chance of not being lost by then.
Each site fits that in each arm, by proportional hazards with a free baseline for every day. The network's model of blanks gives the offset, so a small site still has the network's slopes, and the site adds its own. It needs no round, and only studies with such blanks make the pass.

A count goes on after its first record, which may itself end the treatment. Two models of that were tried, in a world where three quarters stop ten days after a bleed and half of the arm is lost by lot too. The true difference is 0.

| After a first record | Result, with two hospitals of 8,000 |
|---|---|
| A second baseline by the day | The treated arm was 0.074 from its true 0.1. The loss comes ten days after each bleed, so the model spreads it over all later days, and early bleeds get weights in the hundreds, which the limits cut |
| A multiple of the first baseline, plus a hazard by the days since the record, fitted by EM | A bias of 0.000 over 8 draws, with a standard error of 0.011 |

A hazard by the days since the record alone was not tried. It is wrong if everyone is lost on one day, as when a supply runs out.

With one or two such patients at a site, a second baseline would lose them: if she is lost, nobody is left to stand for her. So it is blended in as a log-rank z score rises from 2.5 to 4.

## Results

The bias of the difference, and then the stated standard error. There are 8 draws of the first network, and 4 of the second.

| World | 2 hospitals of 8,000 | 20 of 400 |
|---|---|---|
| `any`, stopped after the event | 0.000; 0.007 | -0.003; 0.008 |
| The same, as a count | 0.000; 0.011 | -0.009; 0.017 |
| A count, with deaths and loss by lot | 0.004; 0.033 | -0.002; 0.048 |
| The same, where the ill are lost more | 0.000; 0.039 | -0.033; 0.052 |

As a secondary outcome, the last two had 0.003 and 0.003 in the first network, and -0.023 and -0.036 in the second.

## What is left

- A site that is too small to see that a record sways loss does not allow for it in a count. `any` is right at any size.
- Loss that later records cause, beyond the first, is not modelled. Nor is it for a timed outcome.
- The check `deaths` is weighted by the main outcome's chances. For `any`, those end at the record, so it still misses deaths after a later loss.
