# A hospital that upgraded before the coordinators lost its declarations

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `early_sites_declarations_are_dropped`.

- **How it showed.** Every later study ignored its unit, until its node restarted.
- **Cause.** The older coordinator acknowledged the registration and dropped the new fields. The site's entry then never changed, so it never registered again.
- **Fix.** A registration records its protocol, and one of an earlier protocol has a stale entry. See [unknown is not zero](../unknown-is-not-zero.md). The script waits for protocol 7, so we ran a copy that waits for 8.
- **Test.** `tests/simulation/test_forgotten_sites.py`
