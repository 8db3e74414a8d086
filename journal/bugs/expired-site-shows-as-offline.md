# A site whose certificate had ended showed as offline

**Found by** a tester, as `expired_site_shows_as_offline`. The site had been signed again, for a shorter time.

**Cause.** `status` took the latest end of any certificate that the site had ever used.

**Fix.** The record of a certificate says how many came before it, and `status` goes by the last.

**Test.** `test_a_site_has_expired_if_the_certificate_that_it_took_up_last_has`.
