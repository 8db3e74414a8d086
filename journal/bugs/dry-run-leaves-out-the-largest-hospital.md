# A dry run left out the largest hospital as a straggler

Found by a model tester of the core, in 0.7.0. Outside script: `dry_run_leaves_out_the_largest_hospital`.

- **How it showed.** It counted 337,000 rows for 1,346,000, with every site online.
- **Cause.** A dry run gave up on slow sites as its study would, and has no later version.
- **Fix.** It waits for every site that is working on it.
- **Test.** `tests/coordinator/scheduling/test_stragglers.py`
- **Cost.** A dry run takes as long as its slowest working site.
