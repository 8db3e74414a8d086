# `predict` gave other last digits than 0.3.0 for that release's bundles

Found by a model tester who compared the two releases: 2 bundles of 23 differed. The changelog then promised less, which was no fix.

- **How it showed.** 2.8826203466877214 for 2.882620346687721. Only profiles that come from the Fourier features differed, so only method 3.
- **Cause.** Our fixes for [profiles that depended on their neighbours](profile-depends-on-its-neighbours.md), and [at a site](profile-at-a-site-depends-on-neighbours.md), changed four products for every method.
  The stored bundles' predictions did not show it.
- **Fix.** The products go a row at a time from method 4 on (`ROW_BY_ROW`). Of 1,188 calls on 34 bundles of methods 1 to 3, with 1 to 100 profiles, none now differs from 0.3.0. Before, 409 profiles did.
- **Test.** `test_profiles_from_the_fourier_features_have_the_bits_that_release_0_3_0_gives`. That release made both its bundles and its values.
- **Cost.** A method 3 profile's last bit depends on its neighbours again, as in 0.3.0.
- **Limit.** These profiles use BLAS, so 0.3.0 itself gives other digits on another BLAS kernel: 2.8975878 for 2.8975831. The test fixes the kernel, and compares bits only under the NumPy that made its values.
