# A study that went back to its first plan lost its envelopes

**Found by** a tester, as `first_plan_loses_envelopes`. After a withdrawal, a late site's answer closed the study with "can no longer open the sealed sums", though no key was lost.

**Cause.** The first plan's envelopes were only in a working file, which goes when the study publishes.

**Fix.** Before it opens that round, the driver claims those answers at a majority again, envelopes and all. They are then kept and deleted like any others.

**Test.** `test_a_first_plan_that_has_published_can_be_totalled_again`.
