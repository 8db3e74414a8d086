# `predict --site` missed a hospital whose effect was curved

**Found by** the list of known bugs: W22.

**Cause.** A site's own sums held only the straight line of each modifier. The network's curve, which was a sixth of that hospital's, was given to it and to all the others.

**Fix.** Its sums also hold each number's seven smoothest bends, while that makes at most 24 features. The hierarchical model treats them as it does slopes. No request changes, and the budget already charged for a patient's whole vector of features.

One of six hospitals of 6,000 has the effect shown, and the others have none. Each cell is before and after, over 12 draws of 41 profiles.

| Its effect | Its profiles covered, % | Another hospital's, % | Width at that other |
|---|---|---|---|
| None | 100, 100 | 100, 100 | 0.140, 0.141 |
| None, with 600 patients each | 98, 98 | 98, 100 | 0.474, 0.481 |
| A parabola | 11, 92 | 61, 100 | 0.180, 0.188 |
| A slight parabola | 32, 95 | 95, 100 | 0.162, 0.173 |
| A hinge | 33, 95 | 98, 100 | 0.164, 0.168 |
| A sine | 21, 94 | 89, 98 | 0.162, 0.164 |
| A step | 37, 87 | 99, 100 | 0.159, 0.164 |

With three, five, seven and eight bends, the sine was covered in 25, 89, 94 and 94%, and the step in 77, 74, 87 and 85%.

**What it costs.** A summary with one such modifier grows by 450 bytes, and one with four by 2,000. With two or four such modifiers, a hospital with a straight slope of its own had 91 and 92% of its profiles covered over 15 draws, against 94 and 95%. A product of two modifiers is still followed only as far as the network has it.

Sites' own noise is redrawn. `test_a_site_in_other_units_does_not_move_the_others_under_default_bounds` compares two draws of it. It failed on 3 of 18 redraws with no bends, and on 2 of 18 with five, its own draw among them.

**Test.** `test_a_sites_profiles_follow_a_bend_that_is_its_own`.
