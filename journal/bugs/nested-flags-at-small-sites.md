# Nested flags made profiles at small sites several times as wide

Found by the fixer of [nested flags at large sites](nested-flags-ruin-profiles.md), who left it open.

**Cause.** [The allowance for unseen pairs](unseen-pairs-of-flags.md) shared a joint effect among the four cells as if the flags were unrelated.

**Fix.** A fit with no product misses each cell in proportion to one over its share. The shares now come from the flags' correlation in the pooled sums, give or take its error.
This also mends misses that we had not known of, in the rare cell of related flags.

Each cell has the figure before, and then after. "Small" is 20 sites of 300, and "many" is four of 10,000 with six modifiers.

| World | Flags | Effect | Profile | Draws | Covered | Half-width |
|---|---|---|---|--:|--:|--:|
| Small | Nested | Each adds 0.5 | Both | 12 | 100%, 100% | 1.61, 0.54 |
| Many | Nested | Each adds 0.5 | Both | 12 | 100%, 100% | 1.47, 0.16 |
| Many | Nested | Needs both | Both | 12 | 100%, 92% | 1.48, 0.21 |
| Small | Unrelated, 4% have both | Needs both | Both | 60 | 92%, 90% | 0.94, 1.00 |
| Small | 3% have both | Needs both | Both | 60 | 78%, 78% | 1.35, 1.34 |
| Many | Unrelated | Needs both | Both | 12 | 100%, 100% | 0.88, 0.94 |
| Many | Seldom together, 1.5% | Needs both | Both | 12 | 0%, 83% | 0.40, 1.48 |
| Small | Seldom together, 1.5% | Needs both | Both | 60 | 23%, 40% | 0.65, 1.11 |
| Small | Seldom apart, 1% | Needs either | The rare one alone | 60 | 72%, 97% | 0.90, 1.65 |

**What failed.** With the correlation taken as exact, the fifth row covered in 75%.

**Tests.** `test_pair_allowance.py`.

**Cost.** The rare cells of related flags are up to twice as wide, and more where they missed. A joint effect that neither flag alone shows clearly is still missed, as in the last row but one.
