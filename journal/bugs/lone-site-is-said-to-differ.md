# A study of one hospital warned that the sites' effects differ

**Found by** a tester of 0.7.0, with the script `lone_site_is_said_to_differ`.

**How it showed.** With 400 treated patients and no effect, the spread between sites was said to exceed the effect.

**Cause.** With one site, that spread is only its prior.

**Fix.** There is no spread unless two sites have an effect of their own.

**Test.** `test_a_lone_site_has_no_spread`.
