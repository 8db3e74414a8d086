# A subgroup that confounds faintly, in a matched study

W170 and W171 are open. Both come from the rule that says when adjusting for the subgroups moves a figure beyond chance.

## Is it worse than in 0.7.0?

A tester saw 4 of 10 intervals cover with 1:1 matching, against 8 of 10 in 0.7.0. That world's settings were not kept, so we tried others, with the same tables for both versions. The drug does nothing, and frailty is a subgroup but no covariate. These are the intervals that covered.

| World | Bias, in standard errors | Draws | Main outcome | in 0.7.0 | Secondary | in 0.7.0 |
|---|--:|--:|--:|--:|--:|--:|
| 1:1, 3,000 rows (the test's) | 2 | 50 | 33 | 33 | | |
| 1:1, 8,000 rows | 2.0 | 100 | 77 | 81 | 90 | 55 |
| The same, with weights | 2.4 | 60 | 57 | 57 | 56 | 19 |
| 1:1, 8,000 rows, stronger | 3.1 | 60 | 57 | 58 | 56 | 11 |
| 1:1, three sites, a rare arm | 2.6 | 60 | 53 | 58 | 56 | 24 |
| 1:1, survival, blank outcomes | 1.2 | 60 | 53 | 55 | 44 | 33 |

So the main outcome is a little worse, and by far less than ten draws suggested. No row alone shows that beyond chance. Secondary outcomes are much better.

## Cause

A move counts only past 1.4 standard errors or more, plus two deviations of the noise. At 8,000 rows that is 0.044, and so is the bias. About half of the studies pass it in either version (50 and 54 of 100).

Since [each set of models has its own matching](bugs/matched-subgroup-stays-confounded.md), the move also holds the chance difference of two sets of controls. Its deviation over draws rose from 0.008 to 0.016. So a bias above the threshold is missed more often: with the rare arm, 45 of 60 studies warned, against 59.

The same chance gives false warnings. A further outcome's threshold has hardly any noise in it, so it is lower. With three sites, a rare arm and no confounding, 6 of 50 studies warned of the secondary outcome, and none of the main one. The mean widths were 8% and 5% over 0.7.0's. In the test's world, 16 of 120 outcomes are named. At one site of 8,000 with one covariate it was 2 of 100, and the widths were within 1.2%.

## Options

These thresholds were applied afterwards to the main outcome's moves at 8,000 rows, 100 draws each. None was built.

| Threshold | Passed, with a bias of 2 | Passed, with none |
|---|--:|--:|
| Chance plus twice the noise (kept) | 50 | 0 |
| The root of their squares' sum | 80 | 3 |
| Chance alone | 83 | 4 |

The second looks better here. But it would change every study with subgroups, weighted ones too, and it was tried in one world only. It also adds false warnings where matched studies are already over 3% wider than they were.

A fix for both faults would measure the move without the chance of a second matching, as by the change in the two scores' smooth weights. That needs a new sum, with its noise and charge. It was not tried.
