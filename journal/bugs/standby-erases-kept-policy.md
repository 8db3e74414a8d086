# A standby with keys of its own erased the kept policy

Found by a model tester of the operator's tools. Script: `enrolled_standby_erases_policy`.

- **How it showed.** Once it had run, an old disk of the main machine allowed a denied column again.
- **Cause.** The network kept one sealed policy a site, which only the last machine's secret could read.
- **Fix.** It keeps one for each of the four secrets that were last used.
- **Test.** `test_a_standby_with_a_secret_of_its_own_does_not_erase_the_kept_policy`
- **Cost.** Up to three more sealed policies in a site's record. Machines with different secrets still do not learn each other's restrictions.
