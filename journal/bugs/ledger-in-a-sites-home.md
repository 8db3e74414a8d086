# `coordinator restore` accepted a site's or an analyst's home

Found by a model tester of the operator's tools, as a lead.

- **How it showed.** It took any member's home. So did `coordinator found`, which made a ledger there and said to start it.
- **Cause.** Only the node checked the certificate's role.
- **Fix.** All three use that check.
- **Test.** `tests/cli/test_wrong_home.py`
- **Cost.** A home whose certificate is damaged must be mended before a restore, and not after it.
