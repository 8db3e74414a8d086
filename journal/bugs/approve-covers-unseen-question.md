# An approval covered a question that was never shown

**Found by** a model tester of the operator's tools, with `approve_covers_unseen_question`. After a restore, an id that the hospital had read came to stand for another study.

**The fix.** `site held` records what it shows. Once an id has been shown, approving it covers only those questions.

**Test:** `test_an_approval_does_not_cover_a_question_that_came_after_the_one_shown`.
