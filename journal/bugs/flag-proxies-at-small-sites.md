# Small sites were refused for weak proxies, though theirs were strong

**Found by** the project's own benchmarks, and kept as an expected failure.

**How it showed.** Of ten sites of 120 with strong proxies that are flags, up to two were refused. None could send its moments, so each had to show the strength alone.

**Cause.** The test took rows times the squared correlation for an F statistic. That leaves out the division by the variance that is left, which matters only for a close relation in a few rows.

**Fix.** The test divides by it. A site that passes only thus takes the allowance for bias of one that barely passed, which is the largest.

| Sites, over 20 draws | Left out of 200, before | After | Intervals that cover, after | Half-width, before and after |
|---|--:|--:|--:|--:|
| Ten of 120, strong flags | 23 | 4 | 20 of 20 | 0.47, 0.54 |
| Ten of 80, strong flags | 82 | 21 | 20 of 20 | 0.75, 0.89 |
| Ten of 120, weaker flags | 191 | 169 | 13 of 13 | 1.05, 1.3 |
| Ten of 120, useless flags | 200 | 200 | | |

A lone site of 200 with numbers for proxies covered in 71 of 72 studies before, and 80 of 81 now.

**Test.** `test_proxies.py::test_strong_proxies_that_are_flags_serve_at_small_sites`.

**Cost.** The wider intervals above. A small site is still refused when its own rows happen not to show the relation.
