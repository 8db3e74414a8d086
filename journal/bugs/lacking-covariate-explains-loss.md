# The measure of a lacking covariate saw only plain confounding

Found by a model tester of borrowing. Script: `lacking_covariate_explains_loss`.

**How it showed.** Dementia decided who had no outcome, and changed the effect. With two of eight sites lacking it, the headline was 0.481 for 0.400, and the check said that it allowed 0.0005.
A covariate that moved both proxies was missed in the same way.

**Cause.** The measure multiplied the arms' *difference* in selection by their *mean* outcome. The other half of the product, mean selection by the difference in outcome, was left out. Proxies were not measured at all.

**Fix.** `site/score/channels.py` takes the product in each arm apart. Survival uses the hazards' implied risk and chance of staying. With proxies, a sketch of the bridge with one index a side
gives the first-order change in the proximal estimate, as a third product. Both of the script's worlds now set the two sites aside by name.

**Test.** `test_a_covariate_that_plays_no_part_in_treatment_can_still_bias`.
