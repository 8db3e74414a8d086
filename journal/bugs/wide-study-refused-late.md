# A study that was too wide failed only after the sites had begun

**Found by** the list of known bugs: R18.

**The cause.** Its columns were counted after Profile, though for a broad cohort the standing profiles already give them.

**The fix.** They are also counted when the first round is planned. A narrow cohort's levels, and a derived column's, still cannot be known before the sites have looked.

**Tests:** `test_a_study_that_is_too_wide_is_refused_before_any_site_works`.
