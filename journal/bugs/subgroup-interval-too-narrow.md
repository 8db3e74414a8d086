# A subgroup's interval was too narrow where its patients vary more than others

**Found by** a model tester of the estimates, with `subgroup_too_narrow` and `subgroup_binary_narrow`. It came with the noise of 0.3.0.

**How it showed.** Stays were 4 days, or 16 for the 8% in intensive care. That subgroup's interval and its contrast had 0.6 of the oracle's width, and a drug
that does nothing was significant in 8 of 16 draws. Poor overlap or repeated rows in a subgroup did the same, less strongly. So did the effect on the treated.

**Cause.** A site shrinks each effect's noisy squares towards those of as many of its usual patients. That was thought to err on the wide side. For patients who vary more, every
site errs on the narrow side, and pooling does not average that out.

**Fix.** A site also sends what the shrinking took off the difference's squares, that figure's noise, and how far off its prior can be (`unshrunk`). All come from
numbers that had their noise already, so no more privacy is spent. The coordinator pools them, and takes the posterior mean, between nothing and everyone's squares. It never lowers a variance, and
the posterior's own variance lowers the degrees of freedom.

Percent covered, and the half-width over the right one. Each row has 100 networks with 4 draws of the noise, so coverage is good to about 2.5 points. Allowances for bias are left out.

| Sites, rows | The patients | Before | Now |
|---|---|--:|--:|
| 6, 8,000 | 8%, with 4 times the spread | 72, 0.52 | 96, 1.00 |
| 6, 1,500 | The same | 67, 0.53 | 95, 1.03 |
| 2, 1,500 | The same | 75, 0.54 | 98, 1.04 |
| 20, 600 | The same | 76, 0.61 | 94, 1.01 |
| 6, 1,000 | 10%, with twice the spread | 80, 0.73 | 92, 1.00 |
| 12, 3,000 | Binary; 15%, of whom few are treated | 91, 0.82 | 96, 1.00 |
| 8, 3,000 | Binary; 2%, with 8 rows each | 87, 0.76 | 96, 1.00 |
| 6, 1,500 | The treated, among whom that 8% are common | 90, 0.79 | 96, 1.02 |
| 10, 400 | Like the others, normal | 93, 1.00 | 93, 1.02 |
| 10, 1,000 | Like the others, log-normal | 94, 0.99 | 98, 1.25 |
| 10, 1,000 | Like the others, 2% with an event | not measured | 98, 1.17 |
| 6, 1,500 | That 8%, where few others are treated | 95, 0.94 | 99, 1.44 |

**Cost.** The last three rows: with heavy tails or unequal weights at small sites, the noise cannot show that a subgroup is like the others.

**What failed.** Without the lower degrees of freedom, and with the estimate merely clipped to its range, small networks covered 89% to 94%.

**Test.** `tests/combining/test_uneven_spread.py`
