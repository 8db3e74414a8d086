# `network remove` reported success for a site that rejoined at once

Found by a model tester of removed sites. Script: `removed_running_site_returns`, which **still fails**: it wants the site kept out, or the command refused.

- **How it showed.** The command said that new studies no longer include the site. Its running node registered again within a second.
- **Cause.** Removal is for a site that has gone, and any registration ends it, as `--help` says. Revoking is what keeps a member out.
- **What changed.** The command says so when the node seems to be running, and the manual does too. We did not make it refuse: a site that has just died shows as online for some seconds, and scripts remove it then.
- **Test.** `test_removing_a_running_site_says_that_it_will_rejoin`
