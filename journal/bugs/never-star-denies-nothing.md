# `never = ["*"]` denied nothing

**Found by** a model tester of the release guards, with `never_star_denies_nothing`. Five summaries left.

**The cause.** The star was expanded only for roles. **The fix.** It denies every column, and `site check` then fails.

**Test:** `test_a_star_under_never_denies_every_column`.
