# A site with the opposite effect by miscoding went into the headline

**Found by** the project's own benchmarks, and a model tester of the core under faults. Both forms were kept as expected failures.

**How it showed.** Swapped arms passed among five small sites, since their effects were too noisy for discord. In a study planned by two sites, a reversed outcome or swapped arms passed in every version.

**Cause.** The only remedy was refusal, which needs a third site at planning, and which [would refuse a contrary policy](miscodings-that-pass.md) or depend on the effect.

**Fix.** Both readings are allowed for (`mirrored.py`). A site is in doubt if it mirrors the imbalance between arms on which the others agree most. Where two sites planned the study, so is one that mirrors
what adjustment takes out of their crude differences. Unless its effect is clearly on the others' side, each of its effects gets an allowance that reaches the opposite, and a warning names it. No estimate moves.

Intervals that cover, of 16, and their half-width:

| Network | Before | After |
|---|--:|--:|
| Swapped arms, five sites of about 600 | 2, 0.036 | 16, 0.095 |
| Swapped arms, eight of 300 | 11, 0.042 | 13, 0.052 |
| Swapped arms, two of 3,000 | 0, 0.022 | 16, 0.26 |
| A reversed outcome, two of 3,000 | 0, 0.025 | 16, 0.36 |
| The same, with a sound third site late | 0, 0.022 | 14, 0.17 |
| A sound contrary policy and no effect, five sites | 16, 0.034 | 16, 0.047 |
| The same, two sites | 16, 0.024 | 16, 0.048 |

Nothing changed in 96 draws of six other sound networks: three plain ones, a trial, and two with a contrary policy and a clear effect.

**Tests.** `tests/combining/judging/test_mirrored_sites.py`, and `test_a_reversed_outcome_is_found_when_one_of_three_sites_is_late`. That one first asked for a refusal.
But a late version without the site could fail the coverage rule, which would leave the wrong version of two sites standing. It then asked for a covering interval and the site's name, until [the site was outvoted](reversed-planner-stays-in.md).

**Cost.** The last two rows, and their warning.

**Limits.** Sites of 300 show their imbalance about half of the time. In a trial, or where nothing confounds, a mirrored table is one that a sound site could have.
Among three or four, a contrary policy is still refused. Only its effect tells it from swapped arms, and whether a site contributes may not depend on that.
