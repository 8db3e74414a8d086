# One site's impossible sealed sums failed the study

**Found by** the list of known bugs: H11 and R21.

**The cause.** A total is all that is opened, so nothing said which site had spoiled it. And a site with bad envelopes was filed as `declined`, to make it count as missed.

**The fix.** On an impossible total each site is *probed* (`sealing/probes.py`): opened alone, with no floor, under noise of a 64th of a word's range, and only in entries where that is at least 64 times the usual noise.
A probe has one draw, and adds under a 4,096th to what an opening tells. Halving the batch instead would have doubled the variance at each step. The faulty site is set aside as `not_estimable`, as is one with bad envelopes, and both count as having missed that round.
A word that is only just out of range can escape a probe, and the study then fails as before.

**Tests:** `test_one_sites_impossible_vector_does_not_fail_the_study`, `test_a_site_with_bad_envelopes_is_not_said_to_have_declined`, and `tests/coordinator/scheduling/test_impossible_sums.py`.
