# The pin let a guess at the table be tested

**Found by** a model tester of the release guards, as a lead. It was a hash of the rows alone, even with `release.site_secret`, and the manual did not list it.

**The fix.** It has the key of the noise. A site accepts either form, since the policy can change during a study.

**Test:** `test_with_a_site_secret_a_guess_at_the_table_cannot_be_tested_on_the_pin`.
