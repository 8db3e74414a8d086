# Ported tests: profiles and continuous outcomes

All are under `tests/estimation/pipeline/`. Any test that is not listed keeps its data and its limits.

## Restated

| Test | Change | Reason |
|---|---|---|
| `fourier`: `predict_follows_a_ripple`, `a_small_site_borrows_the_ripple` | The limits stay. The comparison with the small basis is gone | There is one estimator |
| `fourier`: a profile that names a further subgroup | It required an error over 0.4, and now one under 0.12 | It pinned the fall back to the small basis |
| `fourier`: a curve agrees with `predict` | No longer expected to fail. It runs 6 draws | All 20 passed once, and take a minute |
| `off_basis`: intervals cover ripples | Coverage over 0.9 stays. It no longer requires under 0.8 without the grids | The features now follow these ripples |
| `off_basis`: a linear effect pays little | The same limit, against the two variances that replace the grids | |
| `open_profiles`: a withheld subgroup's effect | The profile inside had to be `null`, and must now be covered in 9 draws of 10 | Its 50 treated patients open as a total |
| `profile_populations`: a subgroup that a site does not send, `withheld` | The subgroup's column is now a covariate. The limit stays | Nobody ill was treated there, only so that the site would withhold the subgroup. Now that a site's own slopes count, that is confounding unless it is adjusted for. Unadjusted, it gives 1.2 for 2.4 |
| `uneven_spread` | The limits apply to the mean of ten draws of the noise | Single draws ran from 0.63 to 2.1 times the width without noise, since the variance has noise too. This is weaker for one draw |
| `unseen_few`: a rare large harm | 13 sites of 14 on average over six draws. A site with no effect of its own is judged by `borrowed` | One draw hid a wrong headline in half of the others, which has a new test |
| `fourier`: a small site borrows the ripple | Its limits apply to the mean of three draws | The error ran from 0.08 to 0.22 with the noise on the site's level |
| `open_profiles`: a lone odd site | Still expected to fail, at the same share over four draws | Single draws covered 0 to 3 sites of 4 |
| `squares_noise` | It reads how far the exact sums move, over their noise, with the same limit | The noise is public, so it need not be drawn 600 times |
| `modifier_levels`: a product of flags does not single out a few | Now in `squares_noise`: one patient moves all the counts by under one deviation of their noise | Sites no longer level a rare cell. Noise hides it |

## Deleted with their mechanism

| Test | What guards against the harm now |
|---|---|
| `fourier`: sums through grids, in any order; the kernel that tallies them | `invariance` |
| `fourier`: fewer features at small sites; a feature for every two modifiers | `pair_allowance`, and the pairs of flags in `modifier_levels` and `open_profiles` |
| `fourier`: a patient in the furthest corner | `tests/scoring/test_sensitivity.py` |
| `open_profiles`: one draw of a pair of flags, on which the old allowance failed | `modifier_levels` judges that draw among 20. Alone, it passes or fails with the noise |
| `fourier`: made-up patients for the Gram matrix | The real matrix is sent |
| `off_basis`: three tests of a site's grids | The ripples in `off_basis` and `open_profiles`. The probes are sealed sums like any other |
| `uneven_variance`: one extreme patient's flag | `squares_noise` |
| `uneven_variance`: a ridge that quiet kinds set | Intervals do not shrink levels. `odd_levels` |

## No longer expected to fail

Two in `open_profiles`, six in `open_costs`, one each in `fourier` and `modifier_levels`, and the outcome that hardly varies in `former_limits`.
