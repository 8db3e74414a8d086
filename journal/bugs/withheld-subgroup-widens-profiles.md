# A subgroup that no site can release widens every profile

Found by a model tester of the clients and connectors. Script: `withheld_subgroup_blows_up_predict`, which **still fails**.

- **How it showed.** 4% got a drug, and 7% were in the subgroup. Profiles outside it were 2.4 to 8 times as wide as with no subgroup, and one inside it was 5.2 (-27 to 45), for an outcome whose standard deviation is 1. 0.3.0 has it less often.
- **Cause.** Each site replaces the flag by its rough share, such as 0.074, 0.062 and 0.074. The term's slope rests on those gaps alone, and a profile's 0 or 1 lies some 15 or 200 of their standard deviations away.
- **What failed.** Reading a profile outside the subgroup as one that leaves it unspecified. In 20 draws with an effect of 2 in the subgroup alone, the half-width fell from 5.5 to 0.87, and all covered.
  But where the subgroup is 70% of one modifier's level, at 12 sites of 1,500, that level's profile covered in 15%, and in 45% with the subgroup's share of the furthest effect added. So it was not kept.
- **Also found.** As it stands, that profile covers in only 65%: the subgroup's effect passes for the modifier's. `test_a_withheld_subgroups_effect_does_not_pass_for_a_modifiers` is its expected failure.
- **Test.** `test_a_subgroup_that_no_site_can_release_does_not_widen_other_profiles`, an expected failure.

**In 0.5.0.** The failed attempt allowed for the subgroup's share of *all* patients. But its patients may all have the profile's level, so the bound is its share of the rarest level that the
profile has, times two standard deviations. The profile is otherwise read as leaving the subgroup unspecified, and one inside the subgroup is `null`. In 20 studies each:

| Profile outside the subgroup | Covered, before and after | Median half-width, before and after |
|---|---|---|
| In the level of which the subgroup, with an effect of 2, is 70% | 15, 20 | 1.41, 2.26 |
| In the other level | 20, 20 | 1.20, 0.49 |
| No effect, 3 sites: in a level of 30%; in the other | 20, 20 | 3.16, 1.07; 3.18, 0.62 |
| No effect, 12 sites: the same | 20, 20 | 1.16, 0.82; 1.15, 0.47 |

A tie to one end of a numeric modifier is not bounded. The cure for that, and for the width, is a total over sites that releases the subgroup.
