# With a long tail of stays, noise doubles the intervals

**Found by** a tester of [the fix for frequent patients](../frequent-patients.md) (`skewed_row_counts_drown_in_noise`, P39). **It is open, and 0.5.0 did not have it.** That fix stays, since without it intervals missed.

**Cause.** The least noise leaves room for four times the last doubling of rows that surely has patients. A smooth tail always reaches a far doubling, though few rows lie there.

**Tried.** These are means of 16 draws at one site. With no noise, the first two widths are 0.0058 and 0.0173.

| Room for | Width: power law, 90,000 patients | Width: lognormal, 9,000 | Bias where 30 patients have 60 rows and another effect |
|---|--:|--:|--:|
| Four times that doubling, as now | 0.0139 | 0.0225 | 0.001 |
| Three times | 0.0114 | 0.0198 | 0.000 |
| Twice | 0.0090 | 0.0180 | -0.004 |
| All but as many rows as one standard error of their sum | 0.0089 | 0.0182 | -0.004 |
| All but two standard errors | 0.0087 | 0.0187 | -0.006 |

None comes within 5% of 0.5.0. Three times seems to cost nothing, and is the next step. It was not taken with these fixes, since it redraws the noise of every test with repeated rows.

**Test.** `test_a_long_tail_of_stays_costs_little_width`, an expected failure.
