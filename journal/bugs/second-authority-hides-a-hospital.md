# `network confirm` went on without a hospital that the witnesses knew of

Found by a model tester of the operator's tools, from a lead. Outside script: `second_authority_hides_a_hospital`.

- **How it showed.** With an old copy of the authority, a study published as complete on 2,000 of 6,000 patients.
- **Cause.** Only the witnesses' revocations were compared with the authority's.
- **Fix.** The network does not serve while it can name fewer sites than a witness had heard of, unless the operator adds `--accept-loss`.
- **Test.** `tests/simulation/test_forgotten_sites.py`
