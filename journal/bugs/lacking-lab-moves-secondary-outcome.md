# A lacking lab moved a secondary outcome away from its truth

**Found by** a tester of the new correction (`lacking_lab_moves_secondary_outcome`). It was in no release. The hospitals that lacked a lab had older patients, whom the drug harmed more.
A harm of 0.060 was "corrected" to 0.035, though its interval still covered.

**Cause.** The main outcome's models say how much of the gap between sites is their mix of patients. A secondary outcome has no model, so all of its gap passed for bias.

**Fix.** Its interval allows for the gap, and its estimate stays, as in 0.5.0.

**What is left.** The main outcome's restricted mean is corrected by the same path, so it may have this fault. That was not tried.

**Test.** `test_a_secondary_harm_to_the_old_stands_though_their_hospitals_lack_a_lab`.
