# A secondary outcome ignored a lack of overlap in its own patients

**Found by** a tester: `secondary_outcome_hides_no_overlap`.

**How it showed.** A prior main outcome barred the drug, in 15% of patients. A secondary outcome counted them, and had 0.00 (-0.01 to 0.01) for 0.06.

**Cause.** The tails of the propensity were summed over the main outcome's patients alone.

**Fix.** The other patients' tails are a part of their own. They are other people, so it tells no more of anyone. Further outcomes allow for both, and a warning says so. Each also counts its own patients in the tails, since the barred may be the very ones who had it before. Its interval was then ten times too wide.

**Test.** `test_a_secondary_outcome_allows_for_its_own_lack_of_overlap`.
