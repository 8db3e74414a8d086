# After a restore, a hospital counted at the size that it had in the backup

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `restore_shrinks_a_grown_hospital`.

- **How it showed.** A rule of 80% was met by 33%.
- **Cause.** The homes' notes of size, and the size in the site's calls, served only a site with no registration at all.
- **Fix.** A registration from before the last restore bounds nothing, and the site counts at its largest noted size until it registers again. See [unknown is not zero](../unknown-is-not-zero.md).
- **Test.** `tests/simulation/test_forgotten_sites.py`
- **Cost.** Every site writes one more registration after a restore.
