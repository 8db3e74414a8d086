# A subgroup that no site can release widens every profile: still open

Found by a model tester of the clients and connectors. Script: `withheld_subgroup_blows_up_predict`, which **still fails**.

- **How it showed.** 4% got a drug, and 7% were in the subgroup. Profiles outside it were 2.4 to 8 times as wide as with no subgroup, and one inside it was 5.2 (-27 to 45), for an outcome whose standard deviation is 1. 0.3.0 has it less often.
- **Cause,** by reading. The subgroup stays a term of the basis, and its sums are nearly all noise.
- **Not tried.** Dropping the term would change which effect its patients are given, and there was no time to measure what that does to coverage.
- **Test.** `test_a_subgroup_that_no_site_can_release_does_not_widen_other_profiles`, an expected failure.
