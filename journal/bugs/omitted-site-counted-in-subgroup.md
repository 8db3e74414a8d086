# A site was listed as omitted from a subgroup, and counted in it (R6)

**Found by** me, while reproducing R6.

**How it showed.** A hospital with one creatinine for everyone had all its patients in a subgroup by creatinine. A hospital for women, with sex coded 1 and 2, was in the subgroup of women. Both were said to be left out.

**Cause.** The list of omissions took a constant covariate for a filler, and the sums did not.

**Fix.** The sums follow the list. A column with two codes, of which a site has one, still places its patients in subgroups.

**Test.** `test_a_site_that_is_said_to_be_left_out_of_a_subgroup_is_not_in_it`, `test_a_hospital_for_women_is_in_the_subgroup_of_women`.
