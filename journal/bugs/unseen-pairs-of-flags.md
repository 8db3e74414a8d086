# Profiles missed the joint effect of two flags that the sums cannot show

**Found by** the fixers of [the product of two flags](product-of-two-flags.md) and of [its place in the basis](flag-products-crowd-out-age.md), who left it open.

**How it showed.** With an effect only in patients who have both flags, their profile got about a third of it, in a narrow interval.

**Cause.** Sites with few such patients withhold the product, and a study with many modifiers has no room for it. The fit then adds up the flags' own effects, and nothing allowed for that.

**Fix.** An effect d that needs both flags shows as an effect of d times the other's share in each. So the flags' own effects bound it. Each profile allows for the largest such pair, in proportion to the patients whose sites
say nothing of the product (`unseen_pairs.py`). No estimate moves.

Two flags of 20%, 8 new draws, 200 profiles. Each cell has the figure before, and then after. "Small" is 20 sites of 300, and "many" is four of 10,000 with six modifiers.

| World | Effect | Both flags: covered | Its half-width | All profiles: covered | Their half-width |
|---|---|--:|--:|--:|--:|
| Small | Needs both | 38%, 88% | 0.46, 0.97 | 97%, 98% | 0.27, 0.35 |
| | Needs either | 38%, 100% | 0.45, 1.46 | 97%, 100% | 0.28, 0.43 |
| | Flat | 100%, 100% | 0.35, 0.48 | 100%, 100% | 0.16, 0.18 |
| | 0.3 for each | 100%, 100% | 0.35, 1.10 | 95%, 95% | 0.15, 0.27 |
| Many | Needs both | 0%, 100% | 0.13, 0.87 | 62%, 99% | 0.11, 0.22 |
| | Needs either | 0%, 100% | 0.14, 1.53 | 66%, 100% | 0.12, 0.33 |
| | Flat | 100%, 100% | 0.11, 0.11 | 100%, 100% | 0.10, 0.10 |
| | 0.3 for each | 100%, 100% | 0.13, 1.15 | 98%, 100% | 0.12, 0.26 |

At eight sites of 1,500, which send the product, nothing changed.

**What failed.** With the flags' effects taken as estimated, the smaller of the two was too low: 58% covered among many modifiers, and 88% with one standard error added. It now has two. With one threshold for any number of flags, a flat effect's profiles were 1.5 times as wide.

**Tests.** The two on a pair of flags at the end of `test_modifier_levels.py`.

**Cost.** Where two flags' effects truly add up and the product is unseen, profiles are about twice as wide, and those with both flags three to nine times. The sums of the two worlds are alike.

**What is left.** A joint effect that leaves no clear effect in each flag alone is not allowed for in full. The draw that first showed the bug among many modifiers is such a one: its rows give one flag 0.108 for 0.2, which is 3.4 standard errors low. It stays in `test_open_profiles.py`.
Taking the larger of the two flags' bounds might pass it, but would be tuning to that draw.

**A later attempt, which failed.** One draw misses, at 0.19 (-0.47 to 0.93) for 1. We let a flag's own effect count sooner, with `_BY_CHANCE` at 3 and 8 in place of 0.5.
Of 20 studies, 19 covered at each setting, while the half-width where the flags do nothing went from 0.10 to 0.16 and 0.31. So coverage is as stated, and the miss is the one in twenty.
The estimate stays far off until the flags' product is a term of the basis.
