# After a restore, a site that had enrolled again showed as revoked

Found by a model tester of the operator's tools; 0.3.0 fails too. Script: `reenrolled_site_shows_revoked`.

- **How it showed.** `status` said `revoked` until the node restarted, though it contributed to studies.
- **Cause.** A site's certificate was noted only when it registered, and an unchanged registration is not repeated.
- **Fix.** Once anything has been revoked, a poll notes a certificate that the ledger lacks.
- **Test.** `test_a_site_that_enrolled_again_does_not_show_as_revoked_after_a_restore`
- **Cost.** One look-up in the ledger's view for each poll, in such a network.
