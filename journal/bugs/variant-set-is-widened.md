# A variant that narrowed a concept set kept the whole of it

**Found by** a tester of the new merging (`variant_set_is_widened`). It was in no release. With `include_only` over a main set that had `include`, the variant gave 0.149 for a truth of 0.

**Cause.** The two keys were merged apart. In 0.5.0 the same file replaced the set.

**Fix.** The file could mean either, so it is refused until the variant gives both keys.

**Test.** `test_a_variants_ids_are_never_added_to_the_main_sets_unasked`.
