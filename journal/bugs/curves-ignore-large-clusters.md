# A level with large clusters gets too narrow a curve

**Found by** a tester of 0.7.0, with the script `curves_ignore_that_a_levels_clusters_are_large`. It is open, as W95.

**How it showed.** A tenth of the patients lived in care homes of 50, and the rest in pairs. The curve's interval for care homes was 0.47 times as wide as the subgroup's.

**Cause.** The curves take the headline's design effect. The part "meat" corrects that for kinds of patients whose scores vary more, but it is summed over patients.

**No fix was built.** Two were worked through.

- Summing it by cluster needs up to 48 sums for each cluster at once. That is 1.5 GB for four million households, so the clusters would have to be taken in pages. One patient also moves her cluster's square by twice its sum, so the part needs the larger noise and the blurring that ratio parts have.
- Hashing clusters into a few thousand buckets with random signs bounds the memory. But clusters are numbered in the table's order, so one patient who leaves could redraw every sign, and that would show.

**Test.** `test_a_level_whose_clusters_are_large_is_about_as_wide_as_its_subgroup` is expected to fail.
