# A late site entered a version with no check of its plan

Found by a model tester of the core, in 0.7.0. Outside script: `merged_late_site_skips_misfit_check`.

- **How it showed.** A hospital with 81% of the rows was in the last version, from a plan that it had missed.
- **Cause.** The check ran only when such a site's answer was new, and its sums can be opened later than that.
- **Fix.** Every version that has such a site is checked. Sites that were set aside no longer count as having planned it.
- **Test.** `tests/coordinator/scheduling/test_new_plans.py`
- **Cost.** One more check for each later version.
