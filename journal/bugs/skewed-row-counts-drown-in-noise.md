# With a long tail of stays, noise doubles the intervals

**Found by** a tester of [the fix for frequent patients](../frequent-patients.md) (`skewed_row_counts_drown_in_noise`, P39). 0.5.0 did not have it. **[A rehearsal](../limits-by-rehearsal.md) has since replaced the fix below.** Where frequent patients are sicker, a tester found the headline three to eight times as wide as without noise (`frequent_patients_widen_binary_headline`).

**Cause.** The least noise leaves room for four times the last doubling of rows that surely has patients. A smooth tail always reaches a far doubling, though few rows lie there.

**Tried.** These are means of 16 draws at one site. With no noise, the first two widths are 0.0058 and 0.0173.

| Room for | Width: power law, 90,000 patients | Width: lognormal, 9,000 | Bias where 30 patients have 60 rows and another effect |
|---|--:|--:|--:|
| Four times that doubling, as now | 0.0139 | 0.0225 | 0.001 |
| Three times | 0.0114 | 0.0198 | 0.000 |
| Twice | 0.0090 | 0.0180 | -0.004 |
| All but as many rows as one standard error of their sum | 0.0089 | 0.0182 | -0.004 |
| All but two standard errors | 0.0087 | 0.0187 | -0.006 |

None comes within 5% of 0.5.0. All of them make room for a patient's rows, as if every one had the event.

**Fix.** A patient's doubly robust scores partly cancel. Where patients have many rows, a second Census measures their *swings*: how far each one's outcomes add up to from the mean. The scores' noise leaves room for those, and her actual sum is held to it.
That costs such a study one more round.

These are 30 draws of 30,000 patients, of whom some have 60 rows. Each cell is before; after.

| Frequent patients | Bias | Width | Covers |
|---|--:|--:|--:|
| 150, like the rest | -0.0008; -0.0008 | 0.0168; 0.0120 | 100; 97% |
| 150, with a slightly different effect | -0.0004; -0.0009 | 0.0170; 0.0128 | 97; 97% |
| 150, harmed | -0.0001; -0.0006 | 0.0246; 0.0243 | 100; 100% |
| 30, harmed | 0.0005; 0.0005 | 0.0215; 0.0227 | 97; 97% |
| 150, with higher costs | 0.0011; 0.0010 | 0.0478; 0.0353 | 100; 100% |

In the tester's two worlds, noise now widens the headline by 4% and 3%, where it had doubled it.

**Tests.** `test_a_long_tail_of_stays_costs_little_width`, `test_nor_does_it_widen_a_secondary_outcome` and `test_noise_widens_no_difference_by_much_where_frequent_patients_are_sicker`.
