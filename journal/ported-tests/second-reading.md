# A second reading of the ported tests

A model that wrote none of the changes did this reading. It read the changes to existing tests and to the promises' checker since `96fe6f2d`, beside the lists in this folder.
The last table of [changed tests](../changed-tests.md) and [tests on one draw](../tests-on-one-draw.md) were judged from their entries, and only some against their code.

| Verdict, by row of those lists | Rows |
|---|---|
| As strict, or stricter | 69 |
| Its mechanism is gone, and its harm is guarded | 57 |
| Loosened: the limit holds, and is back | 4 |
| Loosened: the limit fails, and is now an expected failure | 19 |
| Loosened, and left so | 10 |

Each doubtful test was run in its first form on both this version and 0.4.0, mostly over three to eight draws of the noise. So the rates are rough.

## Limits that are back

- `lacking`: a harmless lab, with noise and with the plain median. Two sites that lack creatinine alone, and each site's own columns, have their first data again.
- `close_calls`: a closed arm of 111 patients was found in all 128 studies.
- `budget`: more sums than are checked give 6.9 times the exposure, for a limit of 6.
- `pooled/studies`: every width is under 0.15. Also, `real_data` asks for exactly 34 countries.

## Expected failures

| Test | 0.4.0 | Now |
|---|---|---|
| `unplanned_sites`: swapped arms at a late site, beside a mildly contrary policy | Refused, and 2.01 for 2 | Kept, and 1.13 (1.10 to 2.04) |
| `lacking`: seven sites of eight lack a confounder, but have its proxy | Set aside in 12 of 12 networks | In 5. The other 7 are about 0.03 off. Intervals cover in 9, against 10 |
| `lacking`: a small lacking site's estimate, for 0 | -0.01 | 0.07 |
| `lacking_kinds`: the restricted mean, for 0 | 0.7 | -1.3 to -1.8 |
| `lacking_kinds`: a site that lacks a strong flag is set aside | 1 of 8 | 6 of 8 |
| `profile_populations`: a site that never treats a subgroup, for 2.4 | 2.3 | -0.1 to 2.1 |
| `mirrored_sites`: a sound site with a mirrored rate | Cleared | Named, and an arm's interval is four times as wide |
| `coding`: a reversed flag is refused | 32 of 32 | 31 of 32 |
| `main_effects`: distance from the oracle with 100,000 rows, in standard errors | 0.2 | 0.9 |
| `messy_data`: the ratio of two standard errors that should be equal | Within 1% | 0.85 to 1.10 |
| `fourier`: a small site's error, for a limit of 0.2 | 0.08 to 0.11 | 0.08 to 0.22 |
| `unseen_few`: sites covered under a rare large harm, of 14 | 12 to 14 | 10 to 14 |
| `disclosure`: a subgroup with 21 in each arm is given | 6 of 6 | 0 of 6, if sealed |
| `noise`: the cost of membership at a small site. No list had this change | 1.35 | 1.66, if sealed |
| `noise`: a large site's cost over a small one's | 0.30 | 0.41 |
| `noise`: what the sums tell, over the charge | Two tests asked for at most 1 | Up to 1.3 |
| `proxies`: RHC's interval holds the published -1.80 | 4 of 4 | 1 of 4 |
| `real_data`: it holds the published -1.259 | 4 of 4 | 3 of 4 |
| `uneven_spread`: studies outside the limits. This is no loss | 4 of 24 | 3 of 24 |
| `same_patients`: standard errors off by over a tenth. This is no loss | 16 of 16 | 2 of 16 |

RHC's estimates have hardly moved: with proxies they were -1.06 to -1.31, and are -0.90 to -1.26. The intervals are narrower. So the new target of -1.21 is fair.

The noise matters more in ordinary studies of a continuous outcome too. With 12 sites of 8,000 rows it moved the estimate by 0.5 standard errors, against 0.15, and widened it by 10%, against 2%. A binary outcome lost nothing.

## Left as they are

- `unplanned_sites`' missing outcomes, `main_effects`' far patient and `repeated_rows`' twenty rows failed their first forms in 2 of 4, 1 of 3 and 1 of 8 draws, and never in 0.4.0. The likely cause is the noise above, which has its expected failures.
- `lacking`'s five controls all covered in 6 of 8 studies, as five 95% intervals should. The first form asked too much.
- `fourier`'s curve has 6 draws, not 20. The largest gap in 20 was 0.060, at its limit.
- The barred band was found in 64 of 64 default studies, and in 10 of 16 by 0.4.0. The least propensities were not run again.
- `open_profiles`' small subgroup (two rows) failed in 0.4.0 too. Its mark blames the profile inside, but that covered in 28 of 30, and the one outside in 25.
- The checker excuses an unsealed second summary anywhere in a run that changes its coordinators, even before the change. `sites_keep_sealing` catches that only if a status shows it. A new test shows that no other run is excused.

## Tests that rest on their draw

The tests of 13 ported files were run on three further draws. These failed on one each: `same_patients` (ratios of 0.88 and 0.73), the widening in `model_bias`, the narrow interval in `site_apart`,
the harmless lab in `lacking` (a false warning) and the small sites in `unseen_few`. The last failed on the default draw too, as did the small swapped site in `open_verdicts`.

No seed looked chosen. The tiny sites in `open_biases` went from four networks to six with no entry, and pass with 4, 6 or 12.
No test asserts nothing. `3 not in summary.arrays["attrition"]` in `disclosure` asserts little, since a count of 2 or 4 would pass.
