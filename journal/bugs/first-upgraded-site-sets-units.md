# The first site to upgrade set the units

Found by a model tester of the operator's tools, in `first_upgraded_site_sets_units`. [The entry on planning](outsider-shapes-study.md) has the cause, the fix and the test.
