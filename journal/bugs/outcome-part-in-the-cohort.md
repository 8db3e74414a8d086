# An outcome that repeated a criterion of its cohort was refused for blanks

**Found** as a lead in a model's testing. The outcome `died = 1 AND hospice = 0`, in the cohort `hospice = 0`, with 10% of `died` blank at random, was refused as known for one answer only. 0.3.0 ran it.

**The cause.** The check counted a patient as lost to a deciding blank if another part held, since its failing would have made the outcome known. In this cohort that part never fails.

**The fix.** A part counts only if it fails for enough of the cohort's patients, by the rule for decisions. That is judged from the rows, so `NOT hospice` in the cohort serves too. That let rare events pass, and [was replaced](rare-part-of-an-outcome.md).

**Not used:** counting the patients whom a failing part made known despite a blank. There are none where `b` is blank only for those without `a`, and `a OR b` is biased there.

**Test:** `test_a_part_that_holds_throughout_the_cohort_decides_nothing`, which also checks that the outcome is still refused without the cohort.
