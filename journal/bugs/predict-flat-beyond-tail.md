# `predict` gave one narrow interval to every high value of a skewed number

**Found by** a tester (`predict_flat_beyond_tail`). With an effect of CRP / 50, it gave 2.78 (2.5 to 3.1) at both 200 and 400, for 4 and 8.

**Cause.** A number's plain shape stops at four standard deviations, so a straight line was not in the basis. The 1% of patients beyond that also tilted the line for the rest.

**Fix.** A number with a long tail gets one more shape: what the plain one cuts off. Its prior variance follows the fitted slope, so it costs nothing where there is no slope to carry on.

These are intervals that cover, of 30, and their mean widths. Each draw has 30,000 rows of a lognormal CRP with median 7.

| | Linear: at 40, 80, 200 | Logarithmic: at 200 | Flat: width at 10, 80, 200 |
|---|---|---|---|
| 0.5.0 | 17, 8, 0 | 29 | 0.150, 0.351, 0.60 |
| The plain shape stops at 20 deviations | 28, 30, 30 | 15 | 0.175, 0.351, 0.97 |
| The tail is a second plain shape (`paths/unshrunk_tail.patch`) | 29, 29, 30 | 29 | 0.161, 0.414, 1.44 |
| It is shrunk like a bend | 24, 22, 13 | | 0.145, 0.349, 0.61 |
| Its variance also follows the slope | 27, 26, 24 | 28 | 0.145, 0.350, 0.62 |
| That variance is nine times as large in intervals | 27, 26, 25 | 28 | 0.145, 0.353, 0.68 |
| **And the shape is four times as long** | 30, 29, 29 | 28 | 0.151, 0.353, 0.72 |

We blamed shrinkage for the last misses, wrongly. The shape was so short that the noise on its square flattened its coefficient. On 100 new draws of the linear effect, 97, 96 and 97 cover.

**Cost.** With a flat effect, the interval at 200, which three patients in 1,000 pass, is a fifth wider.

**Test.** `test_an_effect_that_is_linear_in_a_skewed_number_is_followed_into_its_tail`.
