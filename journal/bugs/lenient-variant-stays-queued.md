# A variant with a laxer rule stayed queued

**Found by** model testers of the coordinators and of a hospital's node, in `lenient_variant_stays_queued`.

**How it showed.** The main study of a series waited for an offline site. A variant whose own rule was met was still queued after 90 s.

**Cause.** It waited for the main study's models with no bound.

**Fix.** It waits only while the main study has its place in the queue. After that it runs those rounds itself.

**Test.** `test_changing_sites.py::test_a_variant_does_not_wait_for_a_main_study_that_only_waits`.

**Cost.** The two studies may then have different shared models, which sites fit apart.
