# `fit_cohort` is accepted and dropped

P30, which no longer reproduces.

- **Found by.** The list of known bugs.
- **How it showed.** The case `held_hides_fit_cohort` failed, since `site held` shows a study alike with the key and without it.
- **Cause.** The key does nothing since 0.5.0, as the changelog says, and the case took it to widen what a site reads.
- **Fix.** None in the product. The case now also accepts two studies with the same digest, and passes on seeds 1 and 2 with its control. Refusing the key would break study files and protect nobody.
- **Test.** `tests/study/test_series.py` checks that the key changes nothing.
