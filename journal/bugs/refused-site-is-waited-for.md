# A study waited for a site that had already refused

**Found by** a model tester of the core under faults, in `refused_site_is_waited_for`.

**How it showed.** A children's hospital said in the first round that it had no eligible patients, and went down. Score waited for it for ever.

**Cause.** Score asked every site afresh, and the next round's close had overwritten the refusal.

**Fix.** A `not_estimable` refusal of the first round rests on a pinned table and on the study's final conventions. So the participant
keeps it, and it is the site's answer to Score.

**Test.** `test_changing_sites.py::test_nobody_waits_for_a_site_that_has_said_that_it_cannot_contribute`.

**Cost.** A site that lowers its `min_cell` after refusing is not asked again in that study.
