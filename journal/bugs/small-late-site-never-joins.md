# A small hospital counted if it was on time, and never if it was late (R17)

**Found by** a tester, as `small_late_site_never_joins`. Version 2 listed a late hospital with six treated patients as not estimable.

**Cause.** A version's late sites had a batch of their own, and this one was under the floor.

**Fix.** [It joins a batch that has opened.](../short-batches.md) That entry lists the cases in which it still cannot.

**Test.** `test_small_late_sites_have_the_others_totalled_again_twice_at_most`.
