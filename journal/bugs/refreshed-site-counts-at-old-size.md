# A refreshed site counted at its old size

Found by a model tester of a hospital's node, in `refreshed_site_counts_at_old_size`. [The entry on the coverage rule](silent-miscoded-site-counts-as-empty.md) has the cause, the fix and the test.
