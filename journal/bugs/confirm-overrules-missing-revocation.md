# `network confirm` readmitted a revoked analyst in silence

**Found by** a tester: `confirm_overrules_missing_revocation`.

**The cause.** The authority's word outranked the sites' tallies, though its folder can be old too.

**The fix.** The command is refused while a tally has more revocations, unless the operator adds `--accept-loss`. A confirmation covers only the tallies known when it was given.

**Tests:** `test_an_authority_that_lacks_a_revocation_does_not_overrule_the_sites_unasked`.
