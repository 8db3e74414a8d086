# An offline site failed a study for good

Found by a model tester of a hospital's node, in `offline_site_fails_study`. [The entry on the coverage rule](silent-miscoded-site-counts-as-empty.md) has the cause, the fix and the test.
