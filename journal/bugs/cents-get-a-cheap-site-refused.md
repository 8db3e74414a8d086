# One site's cents got a cheap site refused too

**Found by** the list of known bugs (R14).

**How it showed.** With prices of 1, 3, 6, 7 and 500, the first site was asked about its units as well as the last.

**Cause.** The faulty site had a vote on the usual scale.

**Fix.** While several voters are in doubt, the furthest loses its vote and the scale is drafted again. An even split still fails the study.

**Test.** `test_one_site_s_cents_get_no_cheap_site_refused` in `tests/cohort/vetting/test_column_meanings.py`.
