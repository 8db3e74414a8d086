# A running site went on showing its old certificate

**Found by** testers, as `expired_site_ignores_new_certificate` and `readmitted_site_stays_revoked`. After `enrol accept`, the site stayed locked out until it was restarted.
A site that had changed its key in good time was also locked out when the old certificate ended.

**Cause.** Only a new connection showed the new certificate, and the site's retries kept the old one open.

**Fix.** Before a call, and at most once a second, the dialler looks at the certificate's file. If that has changed, it opens new connections, and times its renewal by the new certificate. Analysts' clients use the same code.

**Test.** `test_a_certificate_that_another_process_installs_is_shown_though_a_connection_is_open`.
