# A late refusal closed a study

Found by a model tester of a hospital's node, in `late_refusal_closes_study`. [The entry on the coverage rule](silent-miscoded-site-counts-as-empty.md) has the cause, the fix and the test.
