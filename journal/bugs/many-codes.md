# A covariate with many codes added a bias, and did not correct loss

**Found by** a tester: `many_codes_bring_their_own_confounding` and `many_codes_do_not_correct_loss`.

**How it showed.** With 2,000 diagnoses whose patients differed in age, adjusting for them took a null effect from 0.002 to -0.024. Where they explained one arm's loss, it was -0.03. Neither gave a warning.

**Cause.** The models saw only each level's share of treated patients.

**Fix.** They also read each level's mix of the other covariates, and a site scales its chances of loss by level: [many codes](../many-codes.md). Matching and strata keep the first fault.

**Test.** `tests/cohort/test_many_codes.py`.
