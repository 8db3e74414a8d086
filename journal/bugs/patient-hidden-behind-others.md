# The budget let a patient be hidden behind others who never have the value

**Found by** the project's developers. `pregnant AND (sex = 'm' OR n = 17)` was never held, since the men counted as cover.

**The fix, in part.** If a study's test of another column picks out patients of whom under 11 differ, where chance would give 33, the regression is repeated without them. A study of those patients alone exposes nobody, and a rare outcome keeps its cover.

**What remains.** One test can pick out the patient together with them, as `n >= 499` does (`test_a_patient_is_not_hidden_among_others_whom_one_test_picks_out_with_her`, expected to fail).
That study is then the same, to the site, as an honest one of men, until it reads her value. Holding it on her value would tell that value.
[Tests that are built to take her in](patient-hidden-by-a-formula-or-list.md) were mended later.

**Tests:** `test_a_patient_is_not_hidden_behind_others_who_never_have_the_value`, and the one after it.
