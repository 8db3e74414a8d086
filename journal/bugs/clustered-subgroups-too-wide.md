# With clusters, subgroups' intervals were twice as wide as needed

**Found by** a tester (`clustered_subgroups_too_wide`). 0.5.0 has it.

**How it showed.** Eight like subgroups had a median width of 0.144, where their errors needed 0.072.

**Cause.** The noise on a subgroup's squares was that for whole clusters.

**Fix.** It is scaled to the subgroup's share of a cluster. A site already blurs any cluster that is far heavier. Of 192 intervals the median is now 0.074, and 96% cover. For subgroups of whole clusters it fell from 0.166 to 0.092, and 97% cover.

**Test.** `tests/scoring/test_clustered_subgroups.py`.
