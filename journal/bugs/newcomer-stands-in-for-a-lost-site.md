# A restore took a newcomer for the hospital that it had lost

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `newcomer_stands_in_for_a_lost_site`.

- **How it showed.** A study published as complete on 3,000 of 7,000 patients.
- **Cause.** The witnesses' number of sites was compared with the number that had called by then.
- **Fix.** Witnesses repeat a digest of the names, which must be that of the sites known from before the restore. See [unknown is not zero](../unknown-is-not-zero.md).
- **Test.** `tests/simulation/test_forgotten_sites.py`
