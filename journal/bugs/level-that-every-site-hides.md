# A level that every site withholds counted in the reference level, with no allowance

**Found by** the model that mended [the commonest level](modifier-commonest-level.md), which left it open.

**How it showed.** At thirty sites of 200 rows, 3% of patients had a flag and gained 6. Those without it, who gained nothing, were given 0.21 ± 0.12.

**Cause.** No site may send sums over six patients, so they count as the reference. The allowance for such patients took their gap from sites that show the level, and there were none.

**Fix.** Table 1 has every level's share, with noise, and the sites' together show how many patients are hidden. The reference's interval allows their effect to
differ by 1 for a risk, and otherwise by four standard deviations of the outcome. The estimate stays where it was, since nothing shows their gap.

| World, over 20 new draws | Covered before | After | Width before | After |
|---|--:|--:|--:|--:|
| As above | 0 | 20 | 0.23 | 0.65 |
| The flag is the other way round | 0 | 19 | 0.23 | 0.63 |
| A third level of a text | 1 | 18 | 0.29 | 0.80 |
| A risk, at 100 sites | 10 | 20 | 0.051 | 0.113 |
| A text with nobody hidden | 20 | 20 | 0.19 | 0.20 |

**What failed.** Taking two standard deviations of the noise off the count covered the text in 12 draws. Using the count once it is sure gave 15, and using the shares' known total to lessen the noise gave 18.

**Test.** `test_modifier_levels.py::test_a_level_that_every_site_hides_is_allowed_for_in_the_other`.

**Limit.** Table 1's noise grows with the number of covariates, and can hide the count.
