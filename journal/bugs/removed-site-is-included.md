# A removed site was in the estimate

Found by a model tester of the coordinators, in `removed_site_is_included`. [The entry on the coverage rule](silent-miscoded-site-counts-as-empty.md) has the cause, the fix and the test.
