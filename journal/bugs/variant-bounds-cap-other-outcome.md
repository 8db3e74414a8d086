# A variant's bounds in days capped a cost in dollars

**Found by** a tester, as `variant_bounds_cap_other_outcome`. 0.5.0 has it too.

**The cause.** Another outcome did not inherit the main study's bounds, but did get a variant's.

**The fix.** Such a variant is not run for an outcome that may be on another scale, as with times in another unit.

**Tests:** `test_a_variants_bounds_are_not_put_on_another_outcome`.
