# Profiles, proxies and small groups: what stays open

## Jumps and ripples (W15, W16, W46)

[`paths/pooled_profiles.py`](paths/pooled_profiles.py) gives two other methods the pooled rows' scores, with the true propensity. Cells are the coverage and width of 200 profiles.

| World | Draws | Ours | Honest forest | Gaussian process |
|---|--:|--:|--:|--:|
| Within 0.2 deviations of a jump, 12,000 rows | 6 | 71%, 0.76 | 87%, 0.58 | 3%, 0.29 |
| A ripple in three modifiers, 12,000 rows | 6 | 26%, 0.19 | 49%, 0.41 | 92%, 0.80 |
| A ripple in four, 60,000 rows | 3 | 60%, 0.53 | 50%, 0.29 | 81%, 0.57 |

Neither method covers in all three, but in each world one does better than we do. So these are bugs, and no limits of the data.

**Tried.** [64 probes for 24, with three times the length and a lower threshold](paths/more-probes.patch). The ripple in three stayed at 29% of 12 draws, and that in four went from 53 to 41% of 4.
By calculation, cells of 150 rows keep only a fifth of such a ripple's variance. A fix would let the learner's survey of frequencies look at the arms' difference, and carry what it finds into the profiles' features. That was not built.

Inside a subgroup with 50 treated patients, a profile now covers 56 of 60 draws, as does the subgroup itself. It was about 87% before subgroups had [their own models](subgroup-models.md).

## A modifier in units that nothing reveals (W47)

A modifier with a mean of 0, multiplied by 2.2 at one site, leaves profiles covering 53 to 98% in eight draws. The very same rows come from a site with more varied patients and a flatter effect, so pooled rows could not tell either.
Units that [can be recognised](bugs/partly-known-traits-distort-profiles.md) no longer distort a profile.

## A corrupt site's bridges (W18)

One site of 3,000 rows, beside twenty of 200, had three times a treatment proxy added to its outcome. Two-stage least squares on the pooled rows gave 0.30, 0.35 and 0.41 for 1, each with an error of about 0.11.
Our headline covered in two of those three draws, and in all three where the site had a quarter of the rows. The small sites' own intervals covered 94% or more. No fix was tried.

## Not tried

| Bug | Why |
|---|---|
| W19 | At 100 sites of 40, a secondary outcome's risks are 0.028 and 0.017 low, with a standard error of 0.022, and cover 10 of 12 draws. As the main outcome they are 0.011 and 0.018 high, and cover 9 and 10. It needs shared models for each secondary outcome |
| W40 | It needs the same, with a search for terms |
| K27 | A sealed total cannot merge a small level once it is masked, and closing the part would take every curve from a study that has one rare level |
| P6 | Two conditions can be known to pick the same patients only from an exact count of those between them, which is what the noise hides |
| R6 | The 30 patients are the floor of 11 and a margin for the noise on its count. A sex that is 0 for everyone cannot be told from a column that was never filled in |
| W53 | With proxies, a subgroup shares the cohort's bridges. Where the hidden confounder acted the other way on both treatment and outcome in a tenth of the patients, that subgroup had 6.1 (5.6 to 6.6) for 1. It needs moments of its own |
