# A cohort that passed `disk_mb` was compiled for ever

**Found by** a tester, with `open-guards/cohort_over_disk_limit_sticks_site.py`. The study stayed pending, and the site was `stuck` with "It cannot read its table", though `site check` passed.

**Cause.** The engine raised a plain `TableError`, which a site waits out.

**The fix.** It raises `OverDisk`, and the site declines the study with a reason that names `disk_mb`. The first version turned it into `Unusable`. The budget passes over an earlier study whose cohort is unusable, so it would have forgotten one that no longer fits. Now the new study is declined.

**Test:** `test_a_study_that_needs_more_disk_than_the_policy_allows_is_declined`.
