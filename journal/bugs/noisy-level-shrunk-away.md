# A noisy level's large effect was shrunk away

Found by a model tester of the fixes to the estimator. Script: `noisy_kind`.

- **How it showed.** Of ten units, intensive care had stays and an effect four times as large. Its interval missed in 10 of 18 draws, by up to 6.3 standard errors.
- **Cause.** The quiet levels set the network curve's ridge. Only a site's curve loosened it for noisy columns.
- **Fix.** The network's does too, by each column's variance. On the same eight draws, misses went from 5 to 2, and the worst from 4.0 to 2.4 standard errors.
- **Test.** `test_a_noisy_kinds_large_effect_is_not_shrunk_by_a_ridge_that_quiet_kinds_set`
- **Cost.** That level's interval is about 1.2 times as wide.
- **Left.** One odd level among many alike was still pulled towards them. [Fixed since](odd-level-pulled-in.md).
