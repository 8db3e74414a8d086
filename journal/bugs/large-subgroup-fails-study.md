# A subgroup of nearly everyone could fail its study

**Found by** a tester of [the fix for subgroups](subgroup-column-is-not-adjusted.md) (`large_subgroup_fails_study`). No release had it.

**Cause.** The rest's variance was a difference of two noisy ones, times a large factor, and could be negative.

**Fix.** It is now a sum of variances.

**Test.** `test_it_may_hold_nearly_everyone`.
