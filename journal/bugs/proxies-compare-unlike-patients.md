# With proxies, a site was set apart for its patients alone (W53)

**Found by** the list of known bugs.

**How it showed.** A site whose patients were mostly frail, and gained more, was said to lie apart for like patients. The headline was about four times as wide.

**Cause.** The effect that the shared models expect is confounded, so none was expected.

**Fix.** The network's outcome bridge takes the confounding out. Using the plain models instead raised the same false alarm in 3 of 3 draws where the frail were less confounded. A site's own bridge raised it in 2 of 8 among unlike sites, and the network's lines alone in 3 of 24 with a curved bridge. With the curved terms that is 1 of 24, where there was none. In that world the headline is 3% wider, and borrowed intervals 14%. A small subgroup still shares the whole cohort's bridges.

**Test.** `test_a_site_whose_patients_alone_differ_is_not_said_to_differ_for_like_patients`.
