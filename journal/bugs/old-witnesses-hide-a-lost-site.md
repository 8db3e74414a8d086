# Sites of an earlier release seemed to prove that no site was lost

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `old_witnesses_hide_a_lost_site`.

- **How it showed.** A study published as complete on 2,000 of 6,000 patients.
- **Cause.** A tally with no count of sites was read as a count of 0.
- **Fix.** A missing count or digest proves nothing, so `network confirm` lists every enrolled site. See [unknown is not zero](../unknown-is-not-zero.md).
- **Test.** `tests/simulation/test_forgotten_sites.py`
