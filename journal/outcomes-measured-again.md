# Outcomes' known bugs, measured again

These came after [one score for every timed outcome](one-score-for-timed-outcomes.md). The open ones have tests in `tests/scoring/test_open_outcomes.py`, unless they had one already.

| Bug | World | Draws | Result |
|---|---|--:|---|
| W41 | About 220 treated over 40 sites | 200 | Did not reproduce. The control risk covers 95%, and the effect over 99%. The four OMOP sites were not run again, but [a bias that would explain them](bugs/limit-fell-on-late-events.md) was fixed |
| W42 | 500,000 rows, with a loss of the outcome's own | 40 | Gone. The risks spread by 0.0015 and 0.0009, for stated errors of 0.0015 and 0.0010. They cover 95 and 90%, and the treated one is 0.0007 low |
| P24 | 10,000 rows, with a deviation of 2 or 3 in the log odds of treatment | 24 each | Gone. A secondary outcome's interval is within 6% of the headline's, and 100 or 83% of its risk ratios are given. It covered 22 and 21 times |
| W40 | A confounder of the secondary outcome alone, in five shapes and three strengths | 16 each | Open. A line, a square or a product leaves no more bias than in a main outcome. A faint rule on three signs leaves 0.8 to 1.0 standard errors, where a main outcome keeps 0.4 to 0.5 |
| P20 | 4,000 rows, with hazards of 25 for the event and 6 for loss | 90 | Open. Six intervals are about three to five times the median, where three were before that change. Two have the allowance for short follow-up |
| P25 | 2,000 rows with about three events | 12 | Open. The noise hides whether an arm has any |

## W31

One site has log-normal costs, and a few of its treated patients cost about 80 times the mean. Each cell has the share of the rows' own difference that is estimated, and how many of 20 intervals hold that difference.

| Extreme patients | 5 | 10 | 15 | 20 | 30 |
|---|--:|--:|--:|--:|--:|
| Of 500 | 0.06; 0 | 0.05; 0 | 0.15; 5 | 0.92; 19 | 1.01; 20 |
| Of 5,000 | 0.17; 1 | 0.10; 0 | 0.90; 18 | 0.99; 20 | 1.03; 20 |

So it is worse than the list says: under about 15 such patients, the interval misses too. An estimate or an interval that held them would show that a group of under 11 patients exists, and what it costs.
The floor on small cells forbids that. The other way is to allow for ten such patients in every skewed outcome. With none among 500, that would make the interval 25 times as wide,
and larger costs would still be missed. So neither was built. Declared `outcome_bounds` keep them.
