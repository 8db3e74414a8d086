# A series dropped a secondary outcome's own time

**Found by** a tester of the new merging (`series_drops_secondary_time`). It was in no release.

**Cause.** Times were pruned after an `[outcomes]` section, though the variant that followed could list the outcome again, or reword it.

**Fix.** They are pruned once, at the end. A reworded outcome keeps the old time in place, so the study is refused until it gets its own. `derived.x = ""` also no longer counts as a definition.

**Test.** `test_a_secondary_outcome_that_is_dropped_and_listed_again_keeps_its_time`.
