# Decisions that left a site were exact tests of one patient

**Found by** a model tester of the release guards. The sums had noise, but whether a part was withheld, whether the site refused, and a refusal's count had none, and cost no budget. The edge of the rule of 11 was a recorded limit.

**The fix.** `disclosure/decisions.py` compares a count of patients with 11, or the check's own threshold, plus two keyed dice (0 to 10). Ten patients never pass, eleven pass one time in 36, and
one patient moves the chance by a sixth at most. The key is the table's secret, the limits, and the part of the question that decides who is counted. So rounds agree, and a repeat is the same.
It now makes these decisions: the cohort's and the arms' size; subgroups, controls, levels and balance terms; which parts have enough rows; every count of rows; a Profile's levels, blanks and kind;
filled, constant and oddly coded covariates; and the refusals for left joins, codes for unknown, odd flags and follow-up.

A refusal costs a quarter of a study. Each of a subgroup's counts that is near its threshold costs 0.12, once, which is the most that the dice let through. A study's `noise` widens those dice and divides that cost. The budget is also checked before Profile, whose counts a held analyst used to get free.

**What was rejected.** One secret threshold for a table can be found with known patients. One for a study can be found by its other subgroups. Noise keyed by the set of patients
makes "the same answer as without her" an exact test.

**What failed.** Withholding every subgroup with nobody outside it would drop a women's hospital from "female". So at a site of over about 530 patients, a subgroup with too few outside is given as the whole cohort, which is wrong by 4% of the contrast at most.
Requiring "too few patients for whom it is false" in the check for left joins would have refused sound sites with few deaths; the suspects are now a matter of whole columns.
Allowing ten impure patients in the check for a leaked outcome would refuse strong predictors at small sites, so its noise is capped at a tenth of the group, and is weaker there.
Charging such a count to the whole cohort and treatment held the worst series of 30 after 19 to 25 variants. Charging only its own patients, by the study's `noise`, holds none.
Comparing every array of 60 summaries, with and without one event, found one more exact bit: the residual test was 0 for no event. It is fixed. The same comparison found none for five other aimed studies.

**The cost.** An arm or a side of 11 to 20 patients is sometimes left out: one of the stroke trial's 32 countries, in 5 of 12 draws. That can fail a tiny study's coverage rule: one of 342 patients at four sites, in the promise check, loses a site with arms of 11 and 13.
An empty subgroup lists its site as omitted. A fault that touches under 11 to 21 patients is no longer refused;
codes for unknown in a continuous outcome are then read as blank. The trial's 23 analyses keep all 17 sites, and are 1.06 times as wide as without noise at the median (subgroups 1.22), as before (1.06 and 1.24).
The key includes the table's hash, so changing an outcome redraws a threshold. That is independent of the outcomes' values, and selects nothing.

**What remains.** [An empty arm](empty-arm-reads-one-patient.md) and [two checks](leak-check-reads-one-patient.md) were mended later.
The Fit rounds' rule of 11 has only the noise of their thinning.

**Tests:** `tests/disclosure/test_decisions.py`, `tests/disclosure/test_chosen_patient.py`, and `test_subgroups_at_the_edge_of_release_are_each_charged`.
