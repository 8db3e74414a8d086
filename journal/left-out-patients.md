# The patients whom a secondary outcome's weights leave out

## The problem

With a rare drug, a secondary outcome's risk without it [was too high](bugs/secondary-risk-with-a-rare-drug.md), though nearly everyone was a control. The effect was right, and its allowance was a share of the effect, so nothing widened the arms.

## The options

| Option | Verdict |
|---|---|
| Allow for any risk in those who are left out | Not built. The controls show that risk, so it would widen for nothing |
| Lower only the arm that is too heavy | That is how a null control once got an effect (`summary-format.md`) |
| An outcome model for each outcome | Not built. An outcome would cost every row, and not just its events |
| **Sum the outcome over what the weights lack** | Chosen. It takes three numbers an outcome |

A patient's weight is split between the old sums and the new one, so the two tell no more of her than one whole weight would. The new sum is used only if it is beyond three deviations of its noise.
Both arms then move, by one ratio for a risk and by one amount for a mean. The doubt about the effect in those patients is now a variance, on the arm that lacks them.

## Trials

Each cell is for the controls' outcome, over 60 to 150 draws: the bias, the spread, the stated error, and the coverage.

| | 5% treated, continuous | 3% treated, binary, with blanks | 3% treated, timed |
|---|---|---|---|
| 0.5.0 | 0.015, 0.023, 0.017, 82% | 0.0026, 0.0053, 0.0053, 90% | 0.0020, 0.0049, 0.0045, 93% |
| With the lowered weights restored | 0.015, 0.023, 0.016, 82% | 0.0009, 0.0054, 0.0077, 99% | -0.0002, 0.0049, 0.0046, 90% |
| **And balancing's move, with the doubt on one arm** | -0.001, 0.015, 0.017, 96% | 0.0001, 0.0050, 0.0057, 94% | 0.0007, 0.0046, 0.0045, 94% |

I had taken the lowered weights for the whole cause. In the first world they were 1% of the population. Balancing matches the arms to each other, which costs least if the large arm moves.
In one draw it had moved the controls' severity by 0.15 of a deviation, with weights from 0 to 2.8 times their own.
That move is measured in both arms, each row counting by its chance of being in its arm. So where balancing mends a wrong propensity, the arms' terms cancel.
