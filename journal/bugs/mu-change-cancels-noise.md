# Changing mu let the noise be cancelled

**Found by** a model tester of the release guards, with `mu_change_cancels_noise`. A repeat at another `mu` was the same draw, rescaled: 16 of 24 counts came out exact.

**The fix.** Every release limit is in the noise's key. None of 24 is now exact.

**Test:** `test_another_limit_draws_other_noise`.
