# Two flags that go with age missed their joint effect in younger patients

Found by a model tester of the last fixes to estimates. Script: `pair_that_goes_with_age_missed`. [Narrowing the allowance](idle-flags-that-go-with-age.md) caused it.

- **How it showed.** An effect of 1 needed both flags, which are rare at 60 and usual at 80. With both at 60, `predict` gave 0.2 to 0.3 (-0.3 to 0.8), and missed in 8 of 8 draws. It now misses in none.
- **Cause.** The allowance was shared among the four cells by their shares over all patients. But the fit lets each flag's effect vary with age, so it misses most in the cell that is rarest at the profile's age.
- **Fix.** Each flag is regressed on the other modifiers, which gives the cells' shares among patients like the profile. It gets the larger of the two allowances, so no interval narrows, and no estimate moves.
- **What failed.** Scaling the cells by each flag's local share alone counts the flags' common tie to age twice. It covered in 93% at 60, and 83% at 70.
- **Test.** `test_two_flags_of_the_old_are_covered_in_a_young_patient`.

Both flags at 60, in 30 draws of four sites of 8,000 with seven modifiers. Each cell has the coverage and the half-width.

| World | Before the narrowing | After it | Now |
|---|--:|--:|--:|
| Needs both | 100%, 1.48 | 3%, 0.54 | 100%, 1.26 |
| The same, at 70 | 100%, 1.43 | 83%, 0.49 | 100%, 0.75 |
| Needs either | 100%, 1.51 | 47%, 0.67 | 100%, 1.71 |
| A gentler tie to age | 100%, 1.20 | 73%, 0.72 | 100%, 1.13 |
| 20 sites of 300, three modifiers | 100%, 1.63 | 70%, 0.91 | 100%, 1.66 |
| Idle flags that go with age | 100%, 1.84 | 100%, 0.24 | 100%, 0.25 |
| The same, steeply | 100%, 1.41 | 100%, 0.25 | 100%, 0.29 |
| One flag within the other | 100%, 0.95 | 100%, 0.14 | 100%, 0.18 |
| 0.3 for each | 100%, 0.86 | 100%, 0.46 | 100%, 0.81 |

**Cost.** The last row: where the effects truly add up, a profile that is rare for its age is 1.8 times as wide. Over the patients of any cell of 16 worlds, mean widths rose by about a tenth at most.
With three categories of eight levels that all have effects, 20,000 profiles take 0.9 s, against 0.4 s.
