# Revoking with an old copy of the authority left a certificate working

Found by a model tester of the operator's tools. Script: `revoke_misses_certificate`.

**How it showed.** "Revoked 1 certificate", and the analyst went on listing, submitting and exporting with a renewal that the restored folder had never seen.

**Cause.** A revocation was the list of serial numbers in the local `issued/`.

**Fix.** It also names the member and a *generation*, which each certificate carries and which is 0 in all earlier ones (`identity/revocations.py`). The command first learns the network's revocations, so it
reaches a generation that another copy signed. A name that the folder does not know is refused too, and the command still exits with 2, since it is likelier a typo.

**Not chosen.** "Every certificate issued before now" is simpler, but trusts the clock of each machine that ever signed, and refuses a member who enrols again in the same second.

**What it broke.** One test posted a revocation itself and then enrolled the member again, from an authority that had not been told. That certificate is now refused, rightly, so the test tells it.

The same change mends two leads of that tester: `network sign` refuses a revoked key, and an operator cannot revoke itself, which used to work and then exit with 2.

**Test.** `tests/faults/test_revocation.py`.

**Cost.** A copy of the authority that missed a revocation signs certificates for that member that do not work, until `network members --home` tells it.
