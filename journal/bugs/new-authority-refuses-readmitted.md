# A new authority's certificates were refused for anyone who had ever been revoked

**Found by** a model tester of the ledger, in `new_authority_refuses_readmitted`. [Revoking by name](revoke-misses-certificate.md) had caused it; 0.3.0 passes.

**The cause.** The mark ROLE/NAME/GENERATION stays in the ledger and the homes, and a new authority begins again at generation 0.

**The fix.** The mark also names the root that signed the certificate. A coordinator adds that to a mark that is sent without it.

**Tests:** `test_a_revocation_says_nothing_of_a_new_authoritys_certificates`, and `test_a_member_is_revoked_by_name_without_naming_the_authority`.
