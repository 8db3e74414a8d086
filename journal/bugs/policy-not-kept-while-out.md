# A policy that changed while a site was out of the network was not kept

Found by a model tester of the fixes to the operator's tools. Script: `denial_while_removed_not_kept`.

- **How it showed.** A standby then joined, and answered for the denied column.
- **Cause.** A node that was removed or withdrawn sent no policy, and the network kept none for such a site.
- **Fix.** It sends it in an enquiry, as one without its table does, and stays out. One that withdrew does so only when its policy changes.
- **Tests.** `test_a_column_that_is_denied_while_the_site_is_removed_stays_denied`, `test_a_column_that_is_denied_while_the_site_is_withdrawn_stays_denied`
- **Cost.** Two or three calls and one record for each such change.
- **What it missed.** [A restore](restore-loses-withdrawn-sites-policy.md), and [a site that left under 0.3.0](policy-of-a-site-that-left-under-030.md).
