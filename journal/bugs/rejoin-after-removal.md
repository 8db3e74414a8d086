# `site rejoin` did nothing for a removed site

Found by a model tester of the fixes to restores and membership. Script: `rejoin_after_removal_does_nothing`.

- **How it showed.** It said that the site takes part again, and the site stayed out.
- **Cause.** The wait that [removed-running-site-returns](removed-running-site-returns.md) added ignored a new rejoining.
- **Fix.** It lasts only while the rejoining is the one at which it began.
- **Test.** `test_a_removal_outlasts_a_backup_from_before_the_site_joined_but_not_a_rejoining`
- **Cost.** None.
