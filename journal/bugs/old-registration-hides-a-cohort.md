# An earlier release's counts of concepts bounded a cohort too low

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `old_registration_hides_a_cohort`.

- **How it showed.** A rule of 80% was met by 33%, without a hospital that had yet to upgrade.
- **Cause.** The earlier release did not count records that the later one maps.
- **Fix.** A site counts at its whole table until it has registered under this protocol. That holds for flat tables too. See [unknown is not zero](../unknown-is-not-zero.md).
- **Test.** `tests/coordinator/state/test_roster.py`
- **Cost.** A study of a narrow cohort may wait for a site that has not upgraded.
