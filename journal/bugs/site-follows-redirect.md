# A site followed a redirect, to any address and without TLS

**Found by** the outside case `site_follows_redirect`. A stand-in with a coordinator's key answered 307, and the site sent its call again to a plain HTTP port on loopback.

**Cause.** aiohttp follows redirects unless each call says otherwise, and the check of the peer's certificate is part of TLS, which such an address skips.

**Fix.** Every session that calls another node comes from `support/http.py`, whose responses fail on a redirect. The coordinators' calls to each other had the same mistake.
Passing `allow_redirects=False` was the other choice. Each new call could forget it, and the ledger's web sockets have no such argument.

**Test.** `test_no_call_follows_a_redirect`.
