# A site with a short follow-up counted at its whole table

Found by a model tester of a hospital's node, in `short_follow_up_counts_whole_table`. [The entry on the coverage rule](silent-miscoded-site-counts-as-empty.md) has the cause, the fix and the test.
