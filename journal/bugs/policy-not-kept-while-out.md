# A policy that changed while a site was out of the network was not kept

Found by a model tester of the fixes to the operator's tools. Script: `denial_while_removed_not_kept`.

- **How it showed.** A standby then joined, and answered for the denied column.
- **Cause.** A removed node sent no policy, and the network kept none for a site that was out.
- **Fix.** A removed node sends it in an enquiry, as one without its table does. It stays removed.
- **Test.** `test_a_column_that_is_denied_while_the_site_is_removed_stays_denied`
- **Cost.** Two or three calls and one record for each such change.
- **Still open** for a site that withdrew itself, if it then rejoins from another disk. Such a site is promised to send nothing but its withdrawal, so no fix was tried. `test_a_column_that_is_denied_while_the_site_is_withdrawn_stays_denied` is expected to fail.
