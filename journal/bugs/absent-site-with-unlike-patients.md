# The whole network's range missed an absent hospital with unlike patients

**Found by** the list of known bugs: W23.

**How it showed.** Six like hospitals answer, and the effect grows with age. A geriatric hospital with a fifth of the patients is absent. `whole_network` covered in 1 of 20 draws.

**Cause.** The range for the missing patients came only from the spread between the hospitals that answered. Those had the same mix, so it ignored what the study itself showed of age.

**Fix.** It also holds the estimate at every point of the modifiers' curves. All 20 draws now cover, with a range 2.1 times as wide. It is as wide if the absent hospital is in fact like the others, since the combiner is not told its mix. Where the effect does not vary, the range is unchanged.

**What is left.** An absent hospital may differ for a reason that no modifier records. The rows of those that answered are then the same whatever its effect, so pooling them shows nothing, and a continuous outcome has no worst case to fall back on. `test_the_whole_networks_range_covers_an_unlike_absent_site` stays an expected failure.

**Test.** `test_the_whole_networks_range_covers_an_absent_site_with_far_older_patients`.
