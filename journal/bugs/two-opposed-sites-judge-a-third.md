# A sound late site was refused by the model of a sound site and a reversed one

**Found by** a model reviewer of [the changed tests](../changed-tests.md).

**How it showed.** Two sites planned a study, and one had its outcome reversed. The sound third, which was late, was refused as reversed in 3 of 3 draws: 0.22 (-0.84 to 1.0) for 0.52.

**Cause.** The pooled model followed the reversed site and was clearly more than noise, which was all that a check against it needed.

**Fix.** A model of two sites judges nobody if each one's labels run against the other's fit, by 2.5 standard errors and at half of its slope or more. The coordinator sees that in sums that it already has,
so no request has a new field. The late site is now included in 3 of 3 draws: 0.34 (0.16 to 0.53), with a warning that names the reversed site. Without the condition on the slope,
a site that merely leans the other way would have turned off the check for swapped arms.

**Tests.** `test_unplanned_sites.py`: `test_a_reversed_outcome_is_found_when_one_of_three_sites_is_late` and `test_two_sites_judge_a_late_ones_arms_unless_they_mirror_each_other`.

**Cost.** If two sound sites truly mirror each other, a late site's reversed flag is not refused by their model.

**Still open.** The reversed site stays in, so the estimate is off centre in a wide interval. It has answered before a third can outvote it. Setting it aside in the combiner was considered and not built:
there a reversed outcome looks like a contrary policy, and a refusal of a third of the patients fails the coverage rule, which leaves the version of two sites standing.
`test_open_verdicts.py` keeps the expected failure.
