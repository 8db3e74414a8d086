# A site that was removed while frozen never came back

Found by a model tester of the fixes to restores and membership. Script: `frozen_site_stays_removed`.

- **How it showed.** After a freeze of 35 s it stayed out until it was restarted, in 4 of 4. 0.3.0 passes.
- **Cause.** In the fix for [removed-running-site-returns](removed-running-site-returns.md), the first answer after the freeze was from before it, and used up the excuse of having been away.
- **Fix.** After a break, the node forgets which record it last saw, so the next answer cannot count as a removal that it witnessed.
- **Test.** `test_a_site_that_was_removed_while_it_was_frozen_comes_back`
- **Cost.** None.
