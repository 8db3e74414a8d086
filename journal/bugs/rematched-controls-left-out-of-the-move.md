# With matching, a further outcome allowed for a third of what a subgroup confounds

**Found by** a tester, with `matched_secondary_allows_half_the_move`. It was in no release, though 0.7.0 allowed for none of it.

**How it showed.** Frailty was a subgroup but no covariate. For a true 0, the headline had 0.183 (-0.016 to 0.198), and the secondary outcome 0.182 (0.126 to 0.198). A warning said that both allowed for it.

**Cause.** Two fixes met. [One](subgroup-confounds-a-secondary-outcome.md) sums the change in each weight under the subgroups' models, over the study's rows. [The other](matched-subgroup-stays-confounded.md) matches again under those models.
The controls whom only the second score matches are not among the study's rows, so the sum missed them.

**Fix.** It runs over the rows of either weighting, and the lower ends on three seeds are -0.018, -0.007 and -0.012. A family's subgroups have a like sum, which is mended too, though no trial showed it to matter.

**Privacy.** That sum had the noise of one patient and no charge. Where only one score matches a patient, her outcome moved it by 1.04 mu squared. It now has the noise of at least three patients, and its ninth of a mu squared is charged.

**Tests.** `test_intervals_allow_for_controls_whom_only_the_subgroups_score_would_match` and `test_what_the_subgroups_would_move_in_a_further_outcome_tells_little_of_a_matched_patient`.
