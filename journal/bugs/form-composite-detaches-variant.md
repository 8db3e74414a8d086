# After "Add to the set", a variant of that set changed nothing

**Found by** a tester of the form (`form_composite_detaches_variant`). It was in no release. The variant gave 0.018 for a truth of 0.135.

**Cause.** Widening gives the field a new set, and the variant went on redefining the old one. Only derived columns had to be read by some study.

**Fix.** That check now covers concept sets too, except in a screen, where a set may be another pair's.

**Test.** `test_a_variant_cannot_redefine_a_set_that_nothing_reads`.
