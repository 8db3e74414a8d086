# A study whose histories got no answers was published without them

**Found by** a developer, through a bug of a draft: [outcomes apart](../outcomes-apart.md#wrong-guesses). It has no outside script.

**How it showed.** On real nodes, with both sites patched to refuse the sparse rounds as `not_estimable`, 6,000 patients gave 0.128 (0.104 to 0.152) for a true 0. The warning said that too few patients shared any code.
No way is known to make unpatched sites refuse those rounds alone.

**Cause.** After three rounds in which no total opened, the sparse stage ended with whatever model it had. Before the tally that is none, which is also what a tiny cohort gets.
A site that declines or is silent counts as having missed the planning, so the study is planned again. But `not_estimable` is taken to mean that the site is too small to matter.

**Fix.** The study fails if that happens before the model has taken its three least steps, unless sites did answer and their total was under the floor. The message gives the sites' own reasons.
If a site is only silent, the study waits for it. Sites that all decline those rounds now fail the study at once, where it was planned again a few times first.

Counting each `not_estimable` as a missed round was weighed, and not built. It would put tiny sites into `missed_planning` in ordinary studies.

**What is left, from reading.** If the large sites refuse in that way and a small one answers, the model is still the small one's alone.

**Test.** `tests/learner/sparse/test_unanswered.py`, and `test_a_study_that_needs_a_round_which_all_refuse_fails_with_their_reasons`.
