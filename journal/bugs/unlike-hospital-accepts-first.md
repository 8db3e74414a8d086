# A small hospital was left out if only an unlike one had also sealed

**Found by** a tester of [the fix for R1](small-hospital-accepts-first.md), as `unlike_hospital_accepts_first`.

**Cause.** The study stopped waiting once any sealed total had opened, even that of a group which the small hospital could not join.

**Fix.** It waits for the unsealed hospitals of the small one's own group.

**Test.** `test_a_total_that_the_small_site_cannot_join_does_not_end_its_wait_for_others_to_seal`.
