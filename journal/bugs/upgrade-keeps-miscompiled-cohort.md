# A study that was pending at an upgrade kept the old release's cohort

**Found by** a tester (`upgrade_keeps_miscompiled_cohort`). The result was -0.113 for -0.2, under the new method.

**Cause.** A study's cohort outlives a restart, and nothing said by which rules it had been compiled.

**Fix.** Its manifest now does, and no study opens a cohort of other rules. The privacy budget still reads it. A cohort that comes out the same keeps its version, and so its noise.

**Test.** `test_no_study_goes_on_with_a_cohort_that_an_earlier_release_compiled`.
